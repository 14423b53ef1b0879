# A node that accepted the ledger late revoked new tokens

**Found by** a model-run test of the ledger and the operator's tools.

**How it showed.** The admin gave a site a new token after a recovery. A node that had been down accepted the ledger later, and revoked it. A site that
was enrolled again met the same.

**Cause.** The node revoked any token that differed from its note and had a lower revision. The two revisions were of different histories.

**Fix.** An enrolment lists the hashes of its last 16 ended tokens, a node's note gathers them, and only those are revoked. The old comparison is left for
enrolments that an earlier release wrote, which cannot be from after the recovery.

**Tests.** `test_a_late_node_leaves_the_tokens_that_were_given_out_since_the_recovery` and `test_a_token_that_an_earlier_release_ended_stays_ended` in
`tests/rounds/test_resuming.py`.

**Cost.** 67 bytes for each ended token.
