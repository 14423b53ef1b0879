# A replaced admin token worked again on added nodes

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** The token was changed in every `node.toml`, as the manual says. `cluster add` gave the new node the old one,
and `up --nodes 4` gave it to all four.

**Cause:** Both wrote the hash from the record of the founding. `up` also rewrote whole files, and so dropped every other edit.

**Fix:** New files take the hash that the existing ones have. If those differ among themselves or from a changed `admin-token`,
the command refuses. `up` changes only the settings that must change, and no longer prints a token that has been replaced.

**Test:** `test_a_changed_admin_token_is_the_one_that_new_hosts_get` in `tests/deploy/test_bundle.py`, and
`test_more_nodes_keep_an_operators_settings_and_changed_admin_token` in `tests/deploy/test_local.py`.

**Cost:** None. A change that is made only on the hosts cannot be seen from `cluster/`, so the manual now says to make it there.
