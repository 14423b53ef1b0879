# A member with a full disk removed itself

**Found by:** a model-run test of the core under load.

**How it showed:** Its etcd stopped twice, it left the ledger, and it could not join again. When another machine was lost, two
members with all their data had no quorum.

**Cause:** Any two stops were taken for damage.

**Fix:** A stop counts only if the disk then has room for a new log and database, or if the note in memory shows a rollback. Other
causes of two stops, such as a broken etcd, still lead to a rejoin. Telling those apart would mean reading etcd's messages, which
change between releases.

**Test:** `test_a_member_with_a_full_disk_keeps_its_log_and_its_vote` in `tests/ledger/test_waiting.py`.

**Cost:** A damaged member on a full disk rejoins only once there is room.
