# The residual, packed

## The problem

At full size a spread was published 6.9 and 9.3 s after its close, against a goal of 5. Nothing of a result can be made
before the close, and a result counts only once it is on two disks. For 4096 x 4096 it had 170 MB, of which 134 were the
float64 residual that no site needs. A node with four matrices wrote and sent 680 MB.

Four VMs with 14 such matrices showed the same at little cost: 4.3 to 5.1 s from close to publish. A profile put about
4 CPU s of that into getting fresh pages for the page cache.

## Options

| Option | Outcome |
|---|---|
| Publish before the residual has its second copy | Not built. A published version could then be lost with one disk, for perhaps 1 s of turnaround. |
| Store the sum so far before the close, and only the rest after it | Not built. The rest is as dense as the whole. |
| Do not store the base, since the residual gives it | Not built. It saves a fifth, and every full download would have to compute it. |
| Keep the residual in float32 | Not built. Its error would follow the sum of all rounds, while the promise allows a share of each round's update. |
| **Round it to a grid set by the round's own update, and pack the whole numbers** | Shipped. 52 MB at full size. Packing takes 33 ms and unpacking 30. |
| **Drop a result from the page cache while it is written** | Shipped with it. It then reuses its own pages. |

The grid's error is at most 1e-7 of the update's norm, a tenth of the promise. The worst over 500 rounds was 5.3e-8.

Together the two took the four VMs to 2.7 to 3.9 s, with one round of 4.3. The full-size spread then published in 3.5 s, but
on machines whose links were 1.6 times as fast as before, so not all of that is this change.

## What we got wrong

**The upgrade.** At first a node packed as soon as every member could read that. A node that was then put back to 0.2.0
served the packed bytes as if they were plain. Now the ledger's format is raised first, which an old release refuses. The price is
that the upgrade cannot be undone, and that old `backup` commands stop working.

**The size.** The 500 rounds failed their limit on memory, at 1.108 against 1.1. We had thought of packed sizes as harmless,
but a new one in each round fragmented the heap; [the independent check](independent-check.md#why-memory-grew) has the
experiments. Turning off glibc's per-thread cache also cures it, but only from the environment, before the process starts.
So the size is padded to steps of a byte an entry, or 1 MiB. The growth was then 1.049. The full-size rounds ran
before this, which adds about 0.5 MB to each of their 224 results.

**The small case.** On the pilot it gains nothing: 1.17 s against 1.13 s by the medians of five, which is inside their range.
