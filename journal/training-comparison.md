# Setting up the comparison of methods

**Problem.** Five methods, three seeds and eight sites had to fit into about 20 minutes of a CPU.

**Precision.** Training tokens a second on one core, SmolLM2-135M at rank 16: 84 in float32, 120 with a bfloat16 base, 145
with a float32 base under bfloat16 autocast. A bare bfloat16 product ran at 250 to 330 GFLOPS against 40 to 70 in
float32. The runs use a bfloat16 base with autocast, which left room for 6 rounds of 10 steps.

**Learning rate.** Chosen on the rank-16 site alone, by its own held-out loss after two rounds: 0.83 at 5e-4, 0.66 at
2e-3, 0.77 at 5e-3. That was a wrong guess for the federation, because at a fixed scale a step grows with the rank.

I noticed when exactmerge's seed 0 went from 3.92 to 4.50 in round 2, and suspected the merge. Running it again with each
step's loss printed showed the rank-64 site at 2.7, 5.5, 2.4, 3.3, 4.8, 3.6, 3.1, 2.5, 3.3, 2.3, while most others fell
to about 1 or less. The dropped tail, which uses no cluster, has the same bump on that seed (4.67), and exactmerge's
weight error was 6e-8. So the cause is the site's training.

The three-seed result stays the headline, since replacing a run after seeing it would be picking. One more run at 1e-3, on
the worst seed, is reported beside it. Three seeds at that rate would be the better experiment, and have not been run.

**A confound.** The first runs of the methods without a cluster drew their first `A` from another seed than the cluster
does. They were run again from the cluster's `A`. Final losses:

| Method | Other `A` | The cluster's `A` |
| --- | --- | --- |
| Dropped tail | 1.566, 1.423, 1.295 | 1.629, 1.416, 1.147 |
| Padded averaging | 1.262, 1.205, 1.244 | 1.221, 1.337, 1.227 |

So the luck of `A` alone moves a run by up to 0.15, which is more than the gap between the three best methods.

**A surprise.** Padded averaging is off by 0.53 in the weights and still trains about as well as the exact merge at 2e-3.
At 1e-3 it is clearly last. A likely reason, not tested: padding shrinks the high ranks, and so damps the unstable site.

**The result.** This comparison ran on `b617721`, whose `examples/results` has its runs. [A smaller model](long-run.md) has replaced it.

| Method | Loss after six rounds at 2e-3 (range of three seeds) | After five at 1e-3, one seed | Weight error |
| --- | --- | --- | --- |
| exactmerge | 1.201 (0.932 to 1.418) | 1.341 | 5.8e-08 |
| Fresh adapters | 1.267 (1.167 to 1.393) | 1.681 | 6.0e-08 |
| Tail dropped | 1.398 (1.147 to 1.629) | 1.531 | 0.36 |
| Padded averaging | 1.262 (1.221 to 1.337) | 2.018 | 0.53 |
| One site alone | 7.023 (6.625 to 7.416) | | |
