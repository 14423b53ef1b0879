"""The ways of writing a pull's files that were not chosen, as changes to the real command.

    python benchmarks/pull.py --program journal/code/pull_writes.py:VARIANT[,VARIANT]

new-files   write each patched matrix to a new file, then delete the old one
sync-last   sync the folded base once, at the end
drop-cache  have the kernel forget each page of the folded base once it is on disk
"""

import os
import sys

from exactmerge.cli.main import main
from exactmerge.client import files
from exactmerge.client.site.pull.pieces import Pieces


def write_new_file(pieces, old, name, data):
    pieces.write(name, [data])
    pieces.discard([old])


def sync_and_drop(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)


variants = sys.argv.pop(1).split(",")
if "new-files" in variants:
    Pieces.overwrite = write_new_file
if "sync-last" in variants:
    files.SYNC_EVERY_S = 3600
if "drop-cache" in variants:
    files.sync = sync_and_drop
main()
