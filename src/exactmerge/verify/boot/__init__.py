"""`exactmerge run` puts this folder on PYTHONPATH, which the children of torchrun and accelerate inherit."""
