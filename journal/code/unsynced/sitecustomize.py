"""With this folder on PYTHONPATH, nodes never sync. The independent check must then fail.

In all else they are the nodes of tests/independent/strict.
"""

import os
import sys

if any(word.endswith("node.toml") for word in sys.orig_argv):
    os.fsync = os.fdatasync = os.posix_fadvise = lambda *arguments: None
