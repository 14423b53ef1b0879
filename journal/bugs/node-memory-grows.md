# A node's memory seemed to grow with the rounds

**Found by:** a model's reading of the journal. Over 500 rounds of tiny matrices it rose from 140 to 152 MB, for no known reason.

**How it was traced:** A thread in the node noted malloc's figures and Python's objects, in two runs on a busy machine.

| | 1,200 rounds of tiny matrices, 98 crashes of others | 380 rounds of three matrices, 8 million weights in all |
|---|---|---|
| malloc's bytes in use, at rest | 17 to 18 MiB throughout | 32 to 33 MiB throughout |
| The same at the busiest sample | 31 MiB | 134 MiB at first, 144 at last |
| The heap | 57 MiB early on, 79 at last | 199 MiB from round 50, and once 234 for a minute |
| Resident | 92 MiB of its own early on, 106 at last, in a few steps | 249 MiB at round 60, 265 at round 380 |

**Cause:** No leak showed. Three things rise, and each has a bound.

- A node keeps its freed heap on purpose (`node/tuning.py`). So its resident size is the most that it ever needed at once, and each rarer burst adds a step.
- The admin log gains a line for each close by command, up to 10,000. It was the only collection that still grew: about 20 small objects a round.
- Patches grow as the residual does, from 275 to 428 kB in the second run. [The plan](../memory-plan.md#the-worst-case-of-finishing) holds for the widest.

**Fix:** None was needed.

**Outside the plan,** and left so:

| What | Bound |
|---|---|
| The page cache of uploads that are still arriving | The kernel takes it back when memory is short, also within a container |
| Socket buffers | The kernel's own. Under 1 MiB for each transfer, whose number is bounded |
| What a worker takes beside its matrix | 5 MiB, with one worker for each GiB |
| Threads' stacks | Hardly resident, but `ulimit -d` counts 8 MiB for each. A node had 24 to 40, and a slow disk can add 48. No round was seen to fail of it |

**Test:** `python -m tests.faults rounds`, which fails if memory grows by a tenth.
