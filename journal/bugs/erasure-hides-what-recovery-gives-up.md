# After an erasure, a recovery did not name the changes that it gave up

**Found by:** a model-run test of the operator's tools.

**How it showed:** After an exclusion, a seal and another site's erasure, a recovery from before them said only "3 more of the
admin's actions". The operator could not make them again, and the excluded upload was merged.

**Cause:** The recovery read only the log's lines that were still in the ledger. An erasure moves all but one into volumes, and a
long log moves its older ones.

**Fix:** The recovery asks the nodes for the volumes in which the candidates differ, and compares those lines too. So does
`--prune`. Leaving the lines in the ledger at an erasure was not tried, since it would not have mended the long log.

**Test:** `test_changes_that_an_erasure_has_moved_out_of_the_ledger_are_named_as_given_up` in `tests/recovery/test_admins.py`.

**Cost:** One more route between nodes, and a request for each such volume. The lines of a volume that no node can give, as a
running node of 0.7.0 cannot, are still only counted.

That cannot be mended in whole. A node of 0.7.0 has no route that reads under `left/`, where the volumes of a history that was given up lie.
Reading its other volumes through the route for slices would be a second way, for one release, and was not built.
They are named once the node is upgraded, or is stopped on the command's machine. `tests/upgrade/test_recovering.py` has the stopped case, and the running one as a test that is expected to fail.
