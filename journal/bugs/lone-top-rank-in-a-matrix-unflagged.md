# A site alone at the top ranks of some matrices was not flagged

**Found by.** A model-run test of the admin's tools.

**How it showed.** Two sites had rank 8, and one of them trained only `q_proj`. A third read the other's `v_proj` with a
correlation of 1.0000, and nobody was told.

**Cause.** Ranks and weights were compared over the round, though each matrix has its own mean.

**Fix.** They are also compared within each set of sites that changes some matrix. Reading the other cases showed two
more slips. Versions that differ by two sites were passed over, though each of the two can subtract itself. And a
private site was flagged for its absence.

**Test.** `tests/rounds/test_exposure.py`: `test_a_site_that_trains_other_matrices_is_no_cover` and the tests of two
versions.

**Cost.** The cluster knows an upload's largest rank only, and does not tell an extra from a matrix here, so a flag for
rank can be needless.
