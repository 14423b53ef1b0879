# Nodes on one disk take the ledger's room

**Found by:** a model-run test of the store.

**How it showed:** Three nodes shared a disk of 60 MB, and a model was created that did not fit. Blobs took the reserve, the ledger could not be written, and `model delete` failed. On 1 GiB, as little as 61 MiB of the promised 128 was left.

**Cause:** `Disk.begin` holds room only in its own memory, so each node admits a piece into the same last room.

**Fix:** None. The bug is open, and no fix has been tried.

**Test:** An expected failure in `tests/store/test_shared_storage.py`. It shows the double admission, on a volume whose size is simulated.
