Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# At rank 0, a checkpoint from before the last upload counted again

**Found by.** A reading of the check for resumed adapters.

**How it showed.** A site sent fresh adapters in rounds 1 and 2, and in round 3 went on from the first. It was accepted.

**Cause.** The ledger keeps a sketch of each site's last upload only.

**Fix.** The workspace keeps the sketches of its last 64 fresh adapters, and a push is compared with them by the same rule. Comparing
with all of them always was the first idea. It would refuse for 64 rounds a site that keeps its seed and has begun to train longer, which
is now refused once. So the older ones count only if the adapter's A is not that of the last upload.

**Test.** `tests/client/test_wrong_starts.py`: `test_at_rank_0_a_checkpoint_from_before_the_last_upload_is_refused`, and the one after it.

**Cost.** 90 KB in a workspace. A site that goes back to an earlier seed, and trains much longer than it did with it, needs
`--assume-start` once. A push with curl or from a new workspace is still compared with the last upload alone.
