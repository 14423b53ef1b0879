# A second attempt to finish a shard left the round's update out

**Found by:** a model-run review of the mergers, before any release had this code.

**How it showed:** A test gave a merger one residual that could not be decoded, and then a good one. The merger recorded the last version's weights as the
round's result. Reads check their hashes, so on a cluster this needs damage in memory, such as in a piece that a node keeps between rounds.

**Cause:** Three reasonable things met. An attempt empties its list of sums, to free their memory. `Damaged` is a kind of `Unavailable`, so the attempt is made again.
And a shard with no sums is a rollback.

**Fix:** Only the round says whether it is a rollback. An attempt that finds its sums used up leaves the shard wanted, and the job sums it again.

**Test:** `test_a_shard_whose_finishing_meets_damage_once_still_gets_the_rounds_update` in `tests/rounds/test_job.py`.
