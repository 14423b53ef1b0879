# A removed record was still uploaded

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** A patient's records left the file while `train` waited for a held version. The next round opened 35 s later, and held
steps on 99 of the 100.

**Cause:** The file was read only before a round's steps. A round that is ahead of its version, or an upload in an outage, can wait for any
time after them.

**Fix:** Each try of an upload first checks that the file still has every record that the round was trained on. Otherwise the work is
dropped, and the round is trained again. A private round checks before its charge too.

**Test:** The tests of removed records in `tests/train/test_claims.py` and `tests/train/test_spending.py`.

**Cost:** The file is hashed once more for each upload. An edit counts as a removal, so a site whose file loses or changes a record during
every round never uploads, and says so each time.
