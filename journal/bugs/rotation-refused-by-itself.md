# A repeated rotation was refused because of its own first attempt

**Found by.** A model-run test of the cluster under load.

**How it showed.** A plain HTTP rotation with a key and a revision lost its reply. The repeat got `refused` and `stale`,
while the old token was dead and nobody had the new one.

**Cause.** Each node drew another token, and the token was part of the request's name.

**Fix.** With both a key and a revision, the token is an HMAC of the request under the admin's token and the nodes'
secret. Every attempt is then the same request and returns the same token, for enrolments too. Answering `error` would
have been true, but would leave the admin without a token. Without a revision the token stays random, since a key that
is used again must not bring back an old token.

**Test.** `tests/ops/test_repeats.py`: `test_a_token_that_the_node_makes_survives_a_lost_answer`.

**Cost.** Nothing.
