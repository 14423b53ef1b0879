# A stamp for many experts did not fit into a proof

**Found by:** a model-run test of crowds and large models.

**How it showed:** With 48 layers of 128 experts and chosen targets, a verified run's push was refused, since its proof was not valid.

**Cause:** A proof took 2,048 characters of stamp, and a stamp whose targets have no short period takes one for each four matrices.

**Fix:** The limit follows from the most matrices that a model may have.

**Test:** `test_a_proof_has_room_for_the_longest_stamp` in `tests/verify/test_matching.py`.

**Cost:** None.
