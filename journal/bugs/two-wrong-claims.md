# Two wrong claims bore each other out in a round with no precedent

**Found by:** the work on [short rounds](../short-rounds.md), which left it open.

**How it showed:** Two sites claimed 2,000,000 examples beside three of 100, and were published with 99.99% of the weight. Either of them alone would have held up the round.

**Cause:** Only the largest claim was judged, and the second largest was among those that it was judged by. We had looked for the answer in the short round before, but the round's own claims have it.

**Fix:** Without a precedent, the round waits if a claim would dominate the smaller ones once the larger were excluded. The numbers cannot say whether two hospitals are large or two scripts count tokens, so the admin does: a cap vouches, and an exclusion or a discard sets the smaller claims as the precedent.

| Option | Outcome |
|---|---|
| Hold if the claims over 100 times the median have half of the weight together | Not built. That holds up a true fleet whose sizes are log-normal with a sigma over 2.15. The chosen rule needs one site to outweigh all smaller ones. |
| Apply the rule in every round | Not built. A precedent refuses such claims as they come, and a running model with two large sites would stop at the upgrade. |
| Let any number of small sites hold up the large | Not built. One trial push of a single example would stop a round of hundreds. The large must be at most half, or two of three. |

Two of three count because three sites are the usual pilot. They do not if an upload was cut short, since one small claim is then no evidence.

**Test:** `test_in_a_first_round_no_claim_is_borne_out_by_a_larger_one` and the next in `tests/rounds/test_obstacles.py`. Three older tests began with such a round as a true one, and now vouch for it.

**Cost:** A true fleet of a few giants and many tiny sites waits once for a cap, as one with a single giant always has. If most sites make the same mistake, nothing shows it.
