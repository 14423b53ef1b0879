# A forked child forgot the spare nodes

**Found by.** A model-run test of the client.

**How it showed.** Its calls failed while the one URL was down, and its parent's went on.

**Cause.** The child's transport was made from the arguments alone.

**Fix.** It takes the spares of its parent's.

**Test.** `tests/client/test_outages.py`: `test_a_forked_child_has_its_parents_spare_nodes`.

**Cost.** None.
