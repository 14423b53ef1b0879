# A slow clock hid what a recovery gave up

**Found by:** a model-run check of the clients' record.

**How it showed:** An exclusion went through a node whose clock was a day behind. Neither the listing nor the prune named it as lost.

**Cause:** A ledger holds only the log's last lines, and the comparison left out the other history's earlier ones by their time. So it also
missed every lost line once the new log had gone on far enough.

**Fix:** It goes by the lines' numbers, and by the revision at which the two histories parted.

**Test:** `test_a_lost_action_is_named_whatever_its_time_and_however_far_the_log_has_gone_on` in `tests/recovery/test_choosing.py`.

**Cost:** None.
