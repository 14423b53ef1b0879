"""With this folder on PYTHONPATH, only a node's own sync calls save its files early.

A scrub drops a blob from the page cache, which starts writing it out. That would hide a missing sync from a power cut.
"""

import os
import sys

if any(word.endswith("node.toml") for word in sys.orig_argv):
    os.posix_fadvise = lambda descriptor, offset, length, advice: None
