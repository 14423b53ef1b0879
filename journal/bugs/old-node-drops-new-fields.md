# A node of 0.7.0 dropped the new fields of a fact

**Found by:** model-run tests of tokens and of backups, before the fixes that caused it were released.

**How it showed:** During an upgrade, a change of the tokens' lifetime at an old node was forgotten, and a score through one was ignored. By reading, an old node that published or ranked
also dropped the record of a withdrawn merge that a site had fetched, and of the versions whose scores were awaited.

**Cause:** Seven facts had gained fields while the ledger stayed at format 6, so both releases served together. A node decodes a fact into the fields that it knows, and writes back only those.

**Fix:** The ledger is at format 7. A new node writes nothing until no old one has a lease, and an old node refuses the raised ledger. The backup's format follows the ledger's again.

The raise itself had a trap. The migration from 0.6.0 reads the log's lines from before the last write of `cluster`, so a second raise made it read those of 0.7.0 as well,
and could record a restore that had not happened. It now passes over lines that are chained.

**The other formats** were compared with 0.7.0's, structure by structure:

| Stored thing | Change | Why its number stays |
|---|---|---|
| Scores, sightings, a node's note | A field at the end | Only nodes write them, and only on a ledger of their own format |
| Manifests, layouts, uploads, the witness | None | |
| A proof | Its stamp may be longer | 0.7.0 refuses a long one, as it did before |
| A member's charter | `is_recovered` | Only a new `recover` sets it, and a member that drops it acts as 0.7.0 did |
| A workspace's history, saved work, a pull's description | New fields with defaults | One site owns them, and 0.7.0 acts as it always did if the site goes back to it |

**Test:** `tests/upgrade/test_rolling.py` and `test_upgrade.py` now run 0.7.0 too, also with an old node that is paused through the upgrade. The trap is in `tests/rounds/test_migration.py`.

**Cost:** Rounds pause from when the old nodes lose their quorum until the last one is stopped. There is no way back to 0.7.0 but its own backup.
