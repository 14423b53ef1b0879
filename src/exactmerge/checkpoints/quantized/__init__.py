"""Checkpoints in FP8 or MXFP4, read as the float checkpoints that they stand for. See journal/quantized-bases.md."""
