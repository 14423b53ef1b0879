# A successor did not get a raised quota

**Found by** a model-run test that traced open leads on real processes.

**How it showed.** On a ledger beyond the default quota, it raised the no-space alarm for all, and rounds failed.

**Cause.** Its file was written from the record, which has no quota.

**Fix.** A new member gets the largest quota in `cluster/hosts/`, and a successor whose quota is below the ledger's size stays out and says so.

**Test.** `test_a_successor_whose_quota_is_too_small_says_so_and_stays_out` in `tests/ledger/test_moves.py`, and `tests/deploy/test_bundle.py`.
