# What the fixes after 0.7.0 cost

0.7.0 (`e14ea7fe`) and `346f35fc` took three turns on a fresh VM of 32 AMD EPYC cores with AVX2, 0.7.0 first. Each run was:

    python -m benchmarks.goals pilot stand-in --rounds 2
    python -m benchmarks.goals wide --rounds 2 --full-checks 0

The figures are seconds, of the second round. Each cell has 0.7.0, then **`346f35fc`**.

| Goal | Measure | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|---|
| The whole run | The VM's wait for its host's cores | 1,200, **902** | 383, **134** | 52, **15** |
| `pilot` | Ready p99 | 14.4, **11.0** | 11.7, **14.1** | 10.3, **11.4** |
| | Turnaround p99 | 10.4, **8.5** | 8.8, **11.2** | 7.6, **8.7** |
| | Close to publish | 8.6, **7.3** | 7.5, **9.3** | 6.6, **7.2** |
| | The node's CPU | 39, **36** | 34, **45** | 31, **36** |
| `stand-in` | Turnaround p99 | 70.6, **50.4** | 43.6, **40.3** | 28.9, **34.3** |
| | Close to publish | 1.8, **1.3** | 1.1, **1.1** | 0.7, **1.0** |
| | The nodes' CPU | 568, **442** | 399, **418** | 294, **382** |
| `wide` | Turnaround p99 | Both cut off | 27.8, **29.6** | 27.0, **33.1** |
| | Uploads | | 15.2, **19.6** | 15.9, **22.2** |
| | Close to publish | | 7.5, **5.9** | 7.3, **6.2** |
| | The nodes' CPU | | 303, **324** | 323, **345** |

Our limit of 330 s a run ended both runs of turn 1 during `wide`. Every goal that ended passed its checks.
The benchmark called its load a limit in all runs of `wide`, and in all of `stand-in` but 0.7.0's first.

**The host was busy, and less so with each run.** That favours the newer commit, which ran second, so turn 1 shows no gain.
Even in turn 3, 0.7.0 took 28.9 s for `stand-in`, which took it [15.3 to 18.1 s on another VM](precision.md#float64-after-all). We did not trace that.

Turn 3 compares best, but is only one pair:

| Goal | Turnaround p99 | The nodes' CPU |
|---|---|---|
| `pilot` | 14% more | 16% more |
| `stand-in` | 19% more | 30% more |
| `wide` | 23% more | 7% more |

The uploads of `wide` took 29% and 40% longer in its two pairs, and its merge over a second less. Which fixes cost what was not traced.
