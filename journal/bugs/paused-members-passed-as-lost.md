# `recover --lost` took paused members for lost

**Found by** a model-run test of the ledger's hosts and their replacement.

**How it showed.** Two frozen members got successors with the same names. `--lost` was accepted for them, and once awake they gave a receipt that the new ledger lacked.

**Cause.** Such a member is listed by its address, and the check probed only the names that it knew.

**Fix.** The survey gives the seat of each name that it lists, and the check probes that.

**Test.** `test_paused_members_are_not_lost_though_their_successors_have_their_names` in `tests/recovery/test_several_hosts.py`.
