# A repeat during `cluster rotate` did not get its token

**Found by:** a model's review of the rotation.

**How it showed:** By reading, and then in a test: an enrolment without `token_hash` made another token when it was repeated at a node of another pass.

**Cause:** The token is derived from the peer secret that the node sends.

**Fix:** Nodes of neighbouring passes know both secrets. A node derives both tokens, and takes the one that is in force, or else its own.

**Test:** `test_a_repeat_gets_the_same_token_at_a_node_in_another_pass_of_a_rotation` in `tests/ops/test_people.py`.

**Cost:** Of two attempts that run at once at such nodes, one is still refused. Its repeat gets the token.
