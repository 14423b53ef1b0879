# A forged line before the kept head passed the check

**Found by:** a model-run test of the admin's roles.

**How it showed:** A made-up export was put into an exported log, before the auditor's head, and a later line was made to follow it too. The check said that all 7 lines hold.

**Cause:** It asked only that the head be among the hashes, and that one tip remain.

**Fix:** A line before the head that the head does not follow fails the check, unless only `restore_log` lines join chains after it. A real restore into a new cluster has that very shape, and a forger can copy it, since hashes need no secret. So the check then does not say that all lines hold. It names the lines that the head does not vouch for, as `restored`.

**Test:** `test_a_line_before_the_head_that_only_a_later_one_follows_does_not_pass_as_vouched_for` in `tests/rounds/test_audit_log.py`.

**Cost:** The check keeps each line's links in memory. A forgery that posed as a restore [at first still exited with 0](forged-restore-passes.md).
