# The mark of an earlier move hid an unreachable member

**Found by:** a model-run test of the members, as a lead.

**How it showed:** A sole member was moved from a to b, and then to c while b was unreachable. The survey did not name b, so a recovery would not have asked for `--lost`, though b could still be serving.

**Cause:** Any mark of a retirement counted as the end of the last ledger. Host a had one from the first move.

**Fix:** A mark counts only on a seat that had that ledger, and only for the machines that were replaced before that seat.

**Test:** `test_the_mark_of_an_earlier_move_does_not_account_for_an_unreachable_sole_member` in `tests/ledger/test_returns.py`.

**Cost:** If a move is cut short, and the old host is switched off before the repeat, that repeat needs `--lost`.
