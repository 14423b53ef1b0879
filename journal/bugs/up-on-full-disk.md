# A full disk left a server that `down` could not find

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** `up` was run on a full disk. Once there was room, `down` left a server running, and `up` refused for good.

**Cause:** A process was started before its pid file was written, and ran on when that failed.

**Fix:** It is killed, and the error names the file. The same call serves nodes, supervisors, etcd and a recovery.

**Test:** `test_a_process_whose_pid_cannot_be_recorded_is_not_left_running` in `tests/deploy/test_local.py`.

**Cost:** None.
