# The host's work in a Learner's step

**The problem.** A GPU waits whenever the host is slower at launching work than the device is at doing it, and at each value that the host reads. A model of 62 layers has over 5,000 modules and 868 factors.
The aim was under 20 ms of our own work in a step, and reads in batches. **The first is still missed: it takes 18 to 24 ms on one machine, and 25 to 36 on another.**

## The first attempt

The benchmark then stepped a Llama of 62 layers and width 128 in turns with plain PEFT. These are CPU ms on a busy machine, from one run each. Nothing ran on a GPU.

| | Plain PEFT | A Learner of 0.8.0 | Of 0.9.0 |
|---|---|---|---|
| The forward and backward pass | 524 | 719 | 686 |
| The optimizer's step, and what follows it | 22 | 215 | 86 |
| More than plain PEFT | | 388 | 226 |
| Calls of `Tensor.cpu` in a push; in a switch | | 1,431; 4,035 | 6; 7 |

The passes of 0.9.0 also include a look for own code, which 0.8.0 did not take.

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

## The host apart from the arithmetic

Much of those 226 ms was the CPU's arithmetic, and the set-up of each small product in its library. A GPU's host pays for neither.
So `python -m benchmarks.host_work` now has a width of 32, four tokens and no oneDNN, and counts the operations that a GPU would launch. By that measure 0.9.0 added 106 ms and 3,200 launches.

One H200 then showed what matters, with 0.9.0 and the shapes of Llama 3.1 8B, at rank 16 under autocast. These are ms a step, from one run:

| | 8 x 512 tokens | 1 x 512, which the host bounds | 8 x 512, checkpointed |
|---|---|---|---|
| Plain PEFT | 373 | 184 | 527 |
| A Learner | 426 | 304 | 608 |
| Without the verifier | 411 | 256 | 581 |
| Without the tail too | 377 | 185 | 530 |

The verifier alone cannot go under 20 ms, so the layers had to become cheaper than PEFT's. They can, since under autocast PEFT widens each input to float32 only to have it narrowed again, and scales and adds the whole output.
`JoinedLinear` puts the tail beside the adapter's factors, scales B, and adds within the last product. The tail then takes two small copies and no product of its own.

| Change, in CPU ms on a busy machine | Before and after |
|---|---|
| The joined layer, from three runs of each in turns. All that a Learner adds | 77, 77, 84 and 19, 28, 29 |
| The same in launches, where plain PEFT has 13,914 | 17,132 and 13,241 |
| Of that, products on flat rows with `addmm`, which need fewer views and so fewer nodes of autograd. One run | 38 and 24 |
| The outline is compared in C, which writes no reference counts. It also holds the names now. Two looks | 15 and 7 |
| The factors' flat views are kept between the sums | 7 and 4 |
| Norms are summed in two calls, like matrices | 9 and 8 |
| Only the last parameter with a gradient is looked for | About 3, by the profile, and 0 |

A matrix whose parameters have no `grad`, as in an idle vision tower, is no longer copied and put back in each step, [unless the step has a closure](bugs/lbfgs-moves-a-matrix-without-grad.md). A first benchmark with two tokens left many matrices without a gradient, and holding those still took 17 ms.

| Option | Outcome |
|---|---|
| Fold the tail into the weights | Not built. It costs nothing in a step, but each version would rewrite every weight, from a second copy of the base. |
| Add in place, with `addmm_` | Not built. Selective checkpointing keeps a product's result, and refuses one that was written to. |
| Join without autocast too | Not built. PEFT then computes in float32, and a tail of 48 in float32 would add about a third to an 8B model's step, by the count of its operations. |
| Join only the site's own adapter | Built first. A trainer's reference adapter then differed from it in the last bits, where their ratio must be exactly 1. |

PEFT's layer and the tail's hook still run with dropout, a quantized base, GPT-2's Conv1D, a 16-bit model without autocast, in a compiled graph, and where any part of the layer has a hook, as under Opacus. Those add about 80 ms.

## What stands in the way

The passes now take the host as long as PEFT's, with the verifier's look in them. All that is left is around the optimizer's step, in ms:

| Work | ms |
|---|---|
| A sum of each of the base's 563 tensors. torch has no call that sums the integers of many tensors | 8 |
| The outline, and the code in the libraries' files | 6 |
| The addresses and versions of 2,300 tensors, and the adapter's settings | 6 |
| Two sums of the factors | 4 |
| The check for casts | 1 |

Looking less often would miss a write that is undone in between.

## A last try

On a Xeon with twice as much work as cores, the same code added 18, 18, 22, 18, 19, 19, 24, 22 and 20 ms. That is the machine and no gain.
We then timed each way below in turns with what it would replace, inside that benchmark's steps. None was kept.

| Way | ms, before and after |
|---|---|
| The base's sums with no check of shapes or alignment at all, which bounds any tidying of them | 6.4 and 4.7 |
| The adapter's settings from PEFT's private attributes | 1.1 and 0.9 |
| Prefetching the outline's tables | 2.3 and 2.2 for each of two looks |
| Comparing the outline with a plain array of addresses | 2.7 and 2.4 |

We had taken the outline to be bound by memory. A second look straight after the first is only a tenth to a fifth quicker, so its time is that of walking 110,000 entries of dicts.
Together these would save under 3 ms, which is less than the runs differ by. Keeping views of the base between steps would save more, but would hold its memory after a script has moved the model.

[A script](code/step_cost.py) times the step on a GPU in turns with plain PEFT. No GPU could be had for it, so the joined layer has still run only on CPUs.
