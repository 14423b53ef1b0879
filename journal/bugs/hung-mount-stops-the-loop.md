# A hung mount silenced its node

**Found by:** [an earlier measurement](../leads-of-links.md), and then a model-run test of the documents' promises.

**How it showed.** Every call under a node's folder hung, as on a hard NFS mount. After 100 s the node was down with no cause, `/ready` did not answer, and its log did not name the disk.

**Cause.** Each heartbeat, status and upload asked the file system for its free room on the event loop.

**Fix.** The loop uses the room that a thread last found. Threads measure it around each write, and after each sync, removal and look through the folder, which comes twice a second. A blob is refused only after a fresh measurement.
`status` now says that the node runs and that its disk hangs.

**Test.** `tests/simulation/test_hung_mounts.py` watches every call to the disk through rounds, folds, an export, an erasure and a deletion.

**Cost.** What other programs take or free is seen up to half a second late. A write still checks the room itself.
