# A repeat of `recover --from` dropped the rounds since the first run

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** The command was cut after the new ledger had opened. It was repeated while one member's disk was slow, founded from the
old candidate again, and dropped a version and an upload.

**Cause:** A finished recovery was recognised only if its ledger committed a probe, which went to one member, drawn at random.

**Fix:** [The name that is given to `--from`](../word-for-a-loss.md) now says what may be given up, and a founding uses that up. The probe
goes to every member. A repeat also prints the `restore` and `site confirm` commands that are still to be run.

**Test:** `test_the_word_for_a_loss_is_used_up_by_its_ledger_whether_or_not_that_works` in `tests/recovery/test_choosing.py`, and
`tests/recovery/test_every_step.py`.

**Cost:** A survey waits up to 5 s for a member whose etcd hangs.
