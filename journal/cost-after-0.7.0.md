# What the fixes after 0.7.0 cost

## On a busy host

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

## On a quiet host

0.7.0 and **`a8ea4393`** took three more turns, with the same commands. The VM waited 9 to 29 s for its host's cores in a whole run.

| Goal | Measure | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|---|
| The whole run | Wall time | 242, **250** | 226, **252** | 218, **272** |
| | CPU | 2,874, **2,908** | 2,571, **2,843** | 2,432, **2,923** |
| `pilot` | Turnaround p99 | ?, **9.7** | ?, **8.5** | 7.7, **?** |
| | Close to publish | 6.3, **7.9** | ?, **7.1** | 6.3, **?** |
| | The node's CPU | 29, **36** | ?, **35** | 29, **?** |
| `stand-in` | Turnaround p99 | 17.1, **31.7** | 28.8, **31.3** | 26.3, **31.3** |
| | The same in round 1 | 31.9, **34.3** | 28.0, **36.8** | 16.2, **39.2** |
| | Close to publish | 0.5, **0.6** | 0.5, **0.6** | 0.5, **0.7** |
| | The nodes' CPU | 230, **365** | 289, **357** | 268, **358** |
| `wide` | Turnaround p99 | 29.5, **32.7** | 27.1, **31.1** | 27.9, **30.6** |
| | Uploads | 16.5, **21.8** | 15.8, **19.2** | 15.8, **20.3** |
| | Close to publish | 8.4, **6.2** | 7.1, **7.5** | 7.8, **6.1** |
| | The nodes' CPU | 333, **327** | 313, **322** | 311, **321** |

A question mark is our mistake: we kept only the end of each run's output, and `pilot` came first. All six runs exited with 0.

- By the medians, `wide` takes 11% longer, and `stand-in` 19% longer with 34% more CPU. `pilot` takes 10% to 26% longer, against the one run of 0.7.0 that we have.
- The time after the close has not grown with wide matrices. The cost there is in the uploads.
- 0.7.0 takes either about 17 s or about 28 s for a round of `stand-in`, and had two fast rounds of six. Today's code had none. So the worst pairs are 85% longer in round 2, and 142% in round 1.
- In `stand-in`, `status` called nodes down that were running, in two runs of 0.7.0 and one of today's code. The load fills the VM, so lost leases may explain the slow rounds. We did not trace that.
