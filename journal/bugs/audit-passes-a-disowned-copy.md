# An audit passed while a damaged copy awaited its repair

**Found by:** one run in 17 of a model-run test of the audit after an erasure.

**How it showed:** `audit` exited with 0, and a damaged copy of the manifest was still on a disk.

**Cause:** It read only the copies that the ledger lists. A node that has found damage disowns its copy at once, and the repair comes later. With the repair stalled, every check after the first passed. The first run left no log, so we cannot prove that it met this window.

**Fix:** For a blob that is short of copies, the check also reads the files that nodes have set aside.

**Test:** `tests/faults/test_auditing.py`.

**Cost:** One more question to each node. A node of 0.7.0 cannot answer it.
