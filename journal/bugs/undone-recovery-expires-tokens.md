# Undoing a recovery to a snapshot expired active tokens

**Found by:** a model-run test of [the seal's two halves](backup-renews-expired-token.md), which caused it.

**How it showed:** A site renewed its token after the cluster had gone back to a snapshot. When that recovery was undone, it was refused as expired.

**Cause:** The two ledgers had different keys, and only a restore made room for another key's seals.

**Fix:** So does every recovery that gives up a history. Such a recovery also locks the sites until the admin confirms them.

**Test:** `test_a_renewal_with_another_seal_works_only_after_a_history_is_given_up` in `tests/recovery/test_choosing.py`.
