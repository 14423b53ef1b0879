# What the fixes of 0.6.0 cost the stand-in

`exactmerge bench --preset stand-in`, in turns, on a VM of 32 AMD EPYC cores that ran nothing else. Each figure is of the one round after the warm-up. Nothing was tuned.

| Commit | Turnaround p99 | Close to publish | CPU a node |
|---|---|---|---|
| `2ad6f79` (0.5.0) | 17.4, 17.4, 15.1 s | 0.58, 0.51, 0.46 s | 31.1, 28.7, 26.2 s |
| `1156276` | 17.6, 17.5, 16.0 s | 0.71, 0.92, 0.79 s | 30.0, 28.4, 27.7 s |

Each pair differs by 0.2 to 0.9 s, which is less than the runs of one commit do. The steady part is about 0.3 s after the close, where every start is now measured.

The stand-in hides most of that cost, since it has 28 small matrices for 32 cores. It grows with the matrices and with `max_rank`:
[its own entry](bugs/start-only-likely-within-a-unit.md) has it for one matrix, and [one small node](bugs/slow-readers-stop-uploads.md) took over five times as long at 256.

A last series was of `3653904`, which also watches every read of a blob. The VM waited 18 to 260 s a run for its host's cores, so only the pairs compare.

| Commit | Turnaround p99 | CPU a node |
|---|---|---|
| `2ad6f79` (0.5.0) | 20.9, 23.0, 16.9 s | 31.9, 33.5, 29.0 s |
| `3653904` | 21.8, 24.8, 18.3 s | 34.6, 35.8, 31.4 s |

That is 4% to 8% more time, and about 8% more CPU, in every pair. Which fix costs it was not traced.

An earlier series says little. 0.5.0 took 27.4, 17.8 and 50.0 s, and `eef0e23` 23.4, 17.7 and 17.9 s. In the first pair the VM waited 320 and 124 s for its host's cores.
The run of 50 s made 72 more calls and used twice the CPU time, and was not traced.
