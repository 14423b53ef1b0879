# A file whose name was never synced counted as a copy

**Found by:** a model's reading of the store, in a test of the operator's tools, and then shown on real processes.

**How it showed:** Every sync of a folder failed on one node of three, and another node died. The ledger listed the first as a holder of an upload, which so
seemed to have its quorum. A power cut could have taken that copy.

**Cause:** Two ways led from a file in `blobs/` to a copy with no sync between. A file that was set aside because its folder's sync had failed
was taken back once it read well. And a node that starts counted all that it found, though the last process may have died between a rename and its sync.

**Fix:** Both sync `blobs/` first. The data needs no sync, since that comes before the rename.

**Test:** `tests/simulation/test_syncs.py`.

**Cost:** A copy that was set aside is not used while its folder cannot be synced, even if it is the last. The file is kept.
