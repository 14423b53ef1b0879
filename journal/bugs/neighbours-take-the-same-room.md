# Nodes on one disk take the ledger's room

**Found by:** a model-run test of the store.

**How it showed:** Three nodes shared a disk of 60 MB, and a model was created that did not fit. Blobs took the reserve, the ledger could not be written, and `model delete` failed. On 1 GiB, as little as 61 MiB of the promised 128 was left.

**Cause:** `Disk.begin` holds room only in its own memory, so each node admits a piece into the same last room.

**Fix:** Each write of a blob, a form or a staged piece asks the file system before and after itself whether the reserve is whole, with the room for the next versions. If not, it fails and its file is removed.
Two writers can pass the first look together, but the later one cannot pass the second. A staged piece also holds its room while it is written.

| Option | Verdict |
|---|---|
| `posix_fallocate` at the admission | A cut upload's length is its file's size, which that would change. Two nodes would still pass the check together, by whole blobs |
| A lock for the file system | A paused node would stop its neighbours |

For a moment, the reserve can still lack one step of at most 8 MiB for each writer.

**Test:** `tests/store/test_shared_storage.py`.

**Cost:** Two calls of `statvfs` for each step. On a nearly full disk, an upload that was admitted can be turned away midway, and is sent again.
