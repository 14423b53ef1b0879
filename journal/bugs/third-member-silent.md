# Two members went on after 10 s without the only one that had a write

**Found by:** a model-run reading of this journal, and a test of the ledger and the operator's tools.

**How it showed:** One member missed a version, one was rolled back, and the third came back half a minute late. The first two
published another version under the same number. The manual admitted the loss as its one exception.

**Cause:** After 10 s a silent member was passed over.

**Fix:** They wait for it, or for `ledger-member --without`. A member whose machine's memory vouches for its log need not wait.
See [the start rules](../ledger-starts.md).

**Test:** `test_a_rebooted_member_waits_for_a_silent_one_however_long_it_takes` in `tests/ledger/test_waiting.py`.

**Cost:** With one of three dead, a reboot of another stops rounds until the dead one returns or is replaced, or an operator gives
the word.
