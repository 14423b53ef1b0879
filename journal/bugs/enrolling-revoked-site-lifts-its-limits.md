# Enrolling a revoked site again after a restore lifted its `epsilon` and cap

**Found by:** a model-run test of identity.

**How it showed:** The site was not in the snapshot. After `site add`, its push without noise and over the cap was accepted.

**Cause:** A revocation and an erasure left the same mark, and neither record was used again.

**Fix:** The record now notes an erasure. A new one inherits from the last of its name, unless that was erased.

**Test:** `Alone.successor` in `tests/rounds/walks.py`.

**Cost:** Nothing is inherited if a release before 0.11.0 has erased that name at the model.
