"""What test_folder.py shares with other tests."""

from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.host import Threads
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meter

BLOB = BlobId("m", 1, "hash")


def disk_in(folder, files, limit=None):
    return Disk(folder, limit, Meter(), files, *[Threads(2, "disk")] * 2)


def with_a_blob(folder):
    for name in ("blobs", "partial", "forms"):
        (folder / name).mkdir(parents=True)
    (folder / "blobs" / str(BLOB)).write_bytes(b"data")
    return folder
