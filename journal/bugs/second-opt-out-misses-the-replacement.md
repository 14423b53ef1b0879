# A second opt-out was missed while the replacing upload was on its way

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** `train` had withdrawn an upload, and was sending another over a slow link when a second record left the file. That record was in the published version.

**Cause:** The watcher took the receipt of the withdrawn upload for that of the new one. It was set aside, so the watcher did not look again.

**Fix:** Open.

**Test:** None yet.
