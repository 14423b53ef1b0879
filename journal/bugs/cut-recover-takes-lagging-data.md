# A cut `recover` was repeated from a lagging member's data

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** A member that lagged was listed as the furthest. `recover --from` it was cut after the retirement, and the repeat dropped
a version and an upload.

**Cause:** A member's name meant the quorum's view while the ledger worked, and its own data afterwards. Only the first run knew that the
choice had been meant to give up nothing.

**Fix:** A member that only lags always stands for the furthest data of its ledger, and [a name without a mark](../word-for-a-loss.md) gives
up nothing that is known.

**Test:** `test_a_repeat_takes_no_lagging_members_data_and_drops_nothing_while_there_is_no_quorum` in `tests/recovery/test_every_step.py`.

**Cost:** One rolled-back member's data is no longer a way to go back while other members have more. A snapshot file still is.
