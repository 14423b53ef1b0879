# A draining node counts towards an approval's quorum

**Found by:** a model-run test of the core under load.

**How it showed:** With one of four nodes draining and two dead, `/ready` was 200 and a held version was approved, while `status`
said that there was no storage quorum.

**Cause:** These count the live nodes, and `status` those that serve.

**Fix:** Open, and not yet tried. Count those that serve everywhere.

**Test:** `test_a_draining_node_is_no_part_of_an_approvals_quorum` in `tests/rounds/test_holding.py`, expected to fail.
