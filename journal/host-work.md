# The host's work in a Learner's step

**The problem.** A GPU waits whenever the host is slower at launching work than the device is at doing it, and at each value that the host reads. A model of 62 layers has over 5,000 modules and 868 factors.
The aim was under 20 ms of our own work in a step, and reads in batches. **The first was missed.**

`python -m benchmarks.host_work` steps a Llama of 62 layers and width 128 in turns with plain PEFT. These are CPU ms on a busy machine, from one run each. Nothing ran on a GPU.

| | Plain PEFT | A Learner of 0.8.0 | Now |
|---|---|---|---|
| The forward and backward pass | 524 | 719 | 686 |
| The optimizer's step, and what follows it | 22 | 215 | 86 |
| More than plain PEFT | | 388 | 226 |
| Calls of `Tensor.cpu` in a push; in a switch | | 1,431; 4,035 | 6; 7 |

Today's passes also include a look for own code, which 0.8.0 did not take.

## What each change gains

By a profile, which inflates Python's share:

| Change | ms a step, before and after |
|---|---|
| The verifier walks the modules only when their *outline* has changed. That holds every attribute, and compares them by identity | 420 and 47 |
| Casts are undone only if a tensor has new memory | 45 and 5 |
| A plain matrix's rows are summed in three calls, not seven | 23 and 18 |
| The tail's hook makes no casts that change nothing | 85 and 74 |
| Parameters are not looked up once every matrix has had a gradient | 8 before; the benchmark's few tokens leave some without one |

`train` also reads its loss after the optimizer's step, so that a device has work while the verifier runs. That gains nothing on a CPU.

An outline of ids alone would be quicker to keep, but a new hook can have a freed one's address. It holds nothing of the outermost module's own, which has the verifier as a hook: that cycle would keep a dropped model on its device.
The code in a library's files is still compared at each step, since a closure's content can change while every attribute stays.

## What stands in the way

- **The tail** is four small products a layer, forward and backward, which is 1,736 calls. They are most of what the passes add. On a CPU much of that is arithmetic, and on a GPU each would still be a launch.
  At about 10 microseconds a launch, that alone is near the whole aim. Joining the tail with the adapter's factors would save the launches, but needs a layer of our own in place of PEFT's.
- **The chain** sums the base once and the factors twice in a step, in about 45 ms here. Looking less often would miss a write that is undone in between.
- **Two looks at the outline** compare 100,000 pointers each, in about 15 ms, and mostly wait for memory.
