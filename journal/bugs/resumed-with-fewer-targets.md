Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A pulled checkpoint counted again at rank 0 with fewer targets

**Found by:** a model-run test of the sites. 0.5.0 has it too. The parent of 67845ea refused it while the adapter had the layout's first matrix.

**How it showed:** In round 2 a site pulled at rank 0, made an adapter on `q_proj` and `v_proj`, and resumed round 1's checkpoint. It was accepted, and round 1 counted again.

**Cause:** In a wide model the workspace's sample of a start was 16 rows of its first two matrices. An adapter that lacked either had too few rows to be judged.

**Fix:** The sample also has 14 rows of every target. Its format is the same, and the leading matrices still come first. A push above rank 0 is compared with those alone, as before.

**Test:** `test_a_pulled_checkpoint_is_refused_at_rank_0_with_fewer_targets` in `tests/train/test_resumed.py`.

**Cost:** With seven targets, each of a workspace's 64 samples grows from about 64 KB to about 450 KB.

**Still open:** It passes if the adapter leaves out the first layers, or if the start was sampled by an earlier client.
