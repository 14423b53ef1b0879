# A late repeat hid why the work had been refused

**Found by:** the journal, which admitted it.

**How it showed:** An upload was refused for its content, and the answer was lost. After a repeat that came too late, its work was carried.

**Cause:** The ledger replaced the first refusal with `round_closed`.

**Fix:** The site is still told `round_closed`, and the ledger keeps the first cause.

**Test:** `refused_unheard_and_then_late` in `tests/client/test_carry.py`.

**Cost:** None.
