# `audit` passed a version of which a part was lost

**Found by.** A model-run test of backup and restore.

**How it showed.** One bit flipped in the only copy of an embedding, and a pull met it first. No site could pull, and
the audit said "3 good" and passed. Damage to a matrix's only copy gave exit 4, and the finding was lost.

**Cause.** The check had a row for each holder, so a blob without one had no row. An error in the recomputation
discarded all that had been found.

**Fix.** A blob of the version or of version 0 that no member of the cluster holds gets the row `lost`, which fails the
audit unless it is an upload that was set aside. Findings are kept when a later step fails.

**Test.** `tests/ops/test_audit_verdicts.py`: `test_a_version_of_which_a_part_is_lost_fails_every_audit` and
`test_damage_is_reported_even_if_it_stops_the_recomputation`.

**Cost.** `copies` has a fourth state.
