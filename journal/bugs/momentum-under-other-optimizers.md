# Momentum was cover under DeepSpeed, and under a script's own optimizer

**Found by:** [the first fix](momentum-counts-as-cover.md), which left these open.

**How it showed:** Two sites coasted on a matrix and a third trained it. If the two stepped with DeepSpeed, a subclass of AdamW or a logging hook, the round passed `min_sites` of 3.

**Cause:** The verifier guessed from an optimizer's class whether it adds noise. If it might, the proof named no matrix, since that list would show what the noise hides. DeepSpeed also keeps its gradients away from the parameters.

**Fix for DeepSpeed:** The engine is judged by the optimizer inside it. At each step that ends an accumulation, a process reads its own part of the reduced gradients, and tells the others through their store which matrices that has reached.
No process can end the step before all have begun it, so whichever saves has heard all. DeepSpeed's own `safe_get_full_grad` is a collective call, and would hang a run in which one process has no verifier.
A hook on each parameter was rejected, since it would miss noise that is added to the gradients later. If the gradients cannot be read, nothing is noted, and the proof stays.

**Fix for other optimizers:** The verifier measures whether a matrix got noise. Without a gradient, momentum and decay keep it in the plane of its start and its first step, and noise takes it out.
A matrix is named only if under 0.05 of its later move leaves that plane. In doubt it is not named, which is as before. The share that leaves it, for a matrix of 16 x 512 after 50 steps with gradients:

| Optimizer | After 2 steps | 20 | 500 |
|---|---|---|---|
| AdamW | 0.00004 | 0.00005 | 0.001 |
| SGD with momentum and decay | 0.00004 | 0.00003 | 0.00007 |
| Muon, which computes in bfloat16 | 0.019 | 0.013 | 0.032 |
| Adam with an L2 penalty | 0.011 | 0.15 | 1 |
| AdamW on factors in bfloat16 | 0.43 | 0.61 | 0.62 |
| AdamW with noise in its gradients | 0.43 | 0.84 | 1 |
| SGD with noise and a momentum of 0.99 | 0.18 | 0.44 | 0.96 |

| Option | Outcome |
|---|---|
| Name the matrices unless the push has `epsilon` | Not built. A private loop that does not say so would lose its secret. |
| Name every matrix under an unknown optimizer | Not built. One such site would hold up a small federation in every round, and three would still cover each other. |
| Watch the random generators during a step | Not built. Noise from numpy or the system passes, and the mistake then gives the secret away. |

That limit [let noise pass for momentum](noise-taken-for-momentum.md), and is now 0.002.

A wrong guess was that a `Learner` would gain by itself. It had declared every matrix reached, since it holds them still under the optimizers that it knows. It now does that only at such a step, or once it has carried work.

**Test:** `tests/verify/test_sharded_gradients.py` has ZeRO's four stages in two processes. `tests/verify/test_optimizers.py` has unknown optimizers with and without noise.

**Cost:** Under an unknown optimizer, each matrix that has had no gradient is kept twice more. Under DeepSpeed each step reads a flag from the device while such a matrix is left.

**What stays open:** Under an unknown optimizer: one step alone, an L2 penalty, steps or factors in 16 bits, and carried work. Without a proof nothing can be mended. A saved adapter shows one total move, and one step on other records can give any move.
