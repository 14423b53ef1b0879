# A private site paid its whole budget for a round that its withdrawal barred

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** After a withdrawal under 0.10.1 and an upgrade, `train --epsilon` paid five times in one round, and each push was refused as `withdrawn`. A client of 0.10.1 at an upgraded cluster paid once.

**Cause:** Such a site is drawn again, but a withdrawal without an id is still judged by versions. The check before the charge compares only ids, and the refusal makes `train` try again at once.

**Fix:** A site whose withdrawal has no id is not drawn for that round. After any other withdrawal the answer says `drawn` false with `may_rejoin`, which only a client that can name the withdrawal reads. Before the charge, `train` also checks that the work has a proof if it needs one.

**Test:** `tests/upgrade/test_withdrawals.py`, `check_the_bar_by_version` in `tests/recovery/test_withdrawal.py`, and `test_a_site_without_proof_tries_the_round_of_its_withdrawal_once_and_pays_nothing` in `tests/train/test_steered.py`.
