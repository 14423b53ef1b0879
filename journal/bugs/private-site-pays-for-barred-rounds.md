# A private site paid its whole budget for a round that its withdrawal barred

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** After a withdrawal under 0.10.1 and an upgrade, `train --epsilon` paid five times in one round, and each push was refused as `withdrawn`. A client of 0.10.1 at an upgraded cluster paid once.

**Cause:** Such a site is drawn again, but a withdrawal without an id is still judged by versions. The check before the charge compares only ids, and the refusal makes `train` try again at once.

**Fix:** Open.

**Test:** None yet.
