# A member that skipped every write passed its own check

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** A bit flipped in a database's note of how much it had applied. The member logged `serving as voter`, and stayed
at its old revision.

**Cause:** It compared keys at its own revision, where they were equal.

**Fix:** Every 2 s it reads the others' revisions, its own, and theirs again. A sound member's lies between, however slow it is,
since such a read waits for what is committed. One that lies outside a majority's twice running rejoins.

**Test:** `test_a_member_whose_database_skips_every_write_rejoins` in `tests/ledger/test_waiting.py`.

**Cost:** Five small reads every 2 s for each of three members.
