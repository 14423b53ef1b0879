# A private round was charged although a withdrawal had made it void

**Found by:** reading, during the work on withdrawals.

**How it showed:** The site withdrew from another folder while `train --epsilon` took its steps. The round was paid for, and its upload refused.

**Cause:** Before it pays, `train` looked only for a pause and a close.

**Fix:** It looks for a withdrawal too, and trains the round again.

**Test:** `test_a_private_site_pays_nothing_for_steps_from_before_a_withdrawal` in `tests/train/test_steered.py`.
