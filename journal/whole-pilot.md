# The whole pilot

## The question

Every figure for the pilot had come from a slice, or from a billion weights. A slice has a share of the cores, so it cannot show whether the node keeps all eight busy.
The goals for ready p99 are 70 s for short rounds and 85 s for long ones.

**A short round of the whole model took 89 s, against 167 s with `54fc1d94`, so its goal is missed.** A long round was timed only on a quarter of the model, and took 80 s.
The cause was then mended, and [a short round took 67 s](#with-cut-matrices-in-workers).

## What was run

Llama 3.1 8B's 224 matrices and 8 sites on links of 100/20, on a VM of 32 AMD EPYC cores that did nothing else. The node had TLS, 8 of the cores, and `memory_bytes` of 32 GiB.
The old code is `54fc1d94` under [the true load](true-load.md), and the new is `034bd2a6`. Each figure is of round 2.

    exactmerge bench --url URL --token TOKEN --ca ca.pem --preset pilot --no-real --pulls 1 --processes 8 --rounds 2 \
        --full-checks 0 --seed 1 --keep-uploads 0 --keep-versions 2 --floors floors.json

A run takes 5 to 8 minutes, and we had the machine for 25. So **each column is a single run**, and there were no others. The third adds `--long-rounds --layers 8`, on a node of 2 cores and 8 GiB, with a quarter of each link.

These things differ from the target:

- **The node's data was in memory** (tmpfs), which stands for a very fast disk. The target's writes 125 MB/s. No limit of the kernel's held the node to its 32 GiB.
- The eight sites were synthetic. One real site pulled beside them, and each was charged its decoding.
- The node kept two versions and no uploads, which took 59 GB. Its ledger was SQLite.

## The table

Seconds are from the end of training. Three figures in a cell are for half of the sites, 90% and the last. The old code does not measure what is left empty.

| | Old, short round | New, short round | New, long round, 8 layers |
|---|---|---|---|
| **Ready p99** | **166.9** | **89.5** | **80.0** |
| The goal | 70 | 70 | 85 |
| **The limit** | **84.8** | **56.9** | **68.3** |
| Until the publish: the most of the sites' links, the wire, the disk and the products | **54.0**, 0.2, 3.6, 3.4 | **54.0**, 0.2, 0.5, 2.8 | **54.0**, 0.2, 0.2, 3.3 |
| After it: the sites' links | 30.8 | 2.9 | 14.3 |
| Phases: uploads, merge, downloads, decoding | 55.1, 80.0, 31.1, 0.7 | 55.3, 27.0, 3.2, 3.9 | 54.6, 10.0, 14.7, 0.7 |
| Sites have their receipts | | 55.3, 55.5, 55.5 | 54.6, 54.7, 54.7 |
| The node has its sums | 59.6 | 62.3 | 55.6 |
| The node has its results | 135.1 | 82.3 | 64.6 |
| Sites hold the bytes | 166.2 for 99% | 85.5, 85.6, 85.6 | 79.1, 79.3, 79.3 |
| Sites are ready | 166.9 for half and for 99% | 89.5, 89.5, 89.5 | 80.0, 80.0, 80.0 |
| The fold has ended | | 182.6 | 111.6 |
| Sites have fetched ahead | | 215.0, 215.7, 215.7 | 216.0, 217.1, 217.1 |
| One upload: typical, slowest 1% | | 54.8, 54.9 | 54.5, 54.6 |
| One download: the same | | 3.1, 3.1 | 14.5, 14.6 |
| **Sites, until 90% are ready** | | | |
| Coding and decoding | | 5% | 1% |
| Sending and receiving | | 63% | 85% |
| Waiting for receipts, bytes and other sites | | 1% | 1% |
| Waiting for the merge | | **30%** | 12% |
| **The node's cores:** computing, in the kernel, idle | | | |
| Until ready | | 12%, 2%, 86% | 29%, 2%, 69% |
| In the merge | | 27%, 4%, **69%** | 90%, 4%, 6% |
| The node's CPU s on the clock; in all | 416 | 103; 570 | 50; 119 |
| The node writes, in GB: the same | | 2.0; 25.1 | 2.4; 7.5 |
| A site downloads, in MB: the same | 368 | 34; 380 | 43; 339 |
| The real site's CPU s: the same | 49 | 40; 64 | 14; 28 |
| Peak memory of the node; of the site's pull, in GB | 23.9; 16.0 | 23.3; 16.9 | 5.8; 4.5 |
| Largest error, by probes of every matrix | 7.8e-8 | 6.9e-8 | 5.3e-8 |

The last column's CPU seconds and bytes are for a quarter of the model. All checks passed, the load was never a limit, and the new code's nodes spent no time on the disk or stolen by the host.

## What stands in the way

There is no tail. The sites are alike, and their uploads and downloads run within a second and a half of their links.

**The merge takes 27 s, with 69% of the node's cores idle.** The sums end 7 s after the close, and the results take 20 s more. That phase's work is about 67 CPU seconds, or 8.4 s of eight busy cores, which would make ready about 71 s.
The slice's two cores were 94% busy in the same phase, so something holds the node to about two and a half cores. We did not trace it. The interpreter's lock is a [suspect](fold.md#what-stands-in-the-way).
For the same reason, **the slice's 80 s does not show that the whole model meets 85 s.**

The site then needs 7.2 s from the publish, where its link needs 2.9, since its pull takes 40 CPU seconds.

On the target's disk, the 2 GB that are written on the clock would need 16 s, of which the uploads' half can pass while they arrive. The fold's 23 GB would need 185 s, off the clock. Both figures are computed.

## With cut matrices in workers

This is `c055a065`, by the same command on the same kind of VM. It has [the workers and the site's changes](cut-matrices-in-workers.md), and also shorter patches, which are off the clock.
Each column is again a single round 2 of the whole model. The second adds `--long-rounds`, and the third `--sites 24`.

| | Short | Long | Short, 24 sites |
|---|---|---|---|
| **Ready p99** | **67.2** | **85.8** | **80.2** |
| The goal | 70, met | 85, missed | 70, missed |
| **The limit** | **56.9** | **66.6** | **57.5** |
| Until the publish: the most of the sites' links, the wire, the disk and the products | **54.0**, 0.2, 0.5, 3.5 | **54.0**, 0.2, 1.0, 3.5 | **54.7**, 0.5, 1.2, 10.5 |
| After it: the sites' links | 2.9 | 12.6 | 2.8 |
| Phases: uploads, merge, downloads, decoding | 55.1, 8.1, 3.2, 0.8 | 55.2, 14.1, 13.1, 3.4 | 56.8, 19.5, 3.2, 0.8 |
| Sites have their receipts | 55.2, 55.2, 55.2 | 55.2, 55.4, 55.4 | 56.3, 56.6, 56.9 |
| The node has its sums | 60.5 | 62.5 | 75.5 |
| The node has its results | 63.2 | 69.3 | 76.2 |
| Sites hold the bytes | 66.4, 66.5, 66.5 | 82.4, 82.5, 82.5 | 79.3, 79.4, 79.4 |
| The fold has ended | 146.4 | 234.6 | 170.5 |
| Sites have fetched ahead | 155.5, 155.8, 155.8 | 333.8, 336.7, 336.7 | 179.6, 179.8, 179.9 |
| One upload: typical, slowest 1% | 54.7, 54.8 | 54.8, 54.9 | 55.3, 55.5 |
| One download: the same | 3.1, 3.1 | 12.8, 12.9 | 3.0, 3.0 |
| **Sites, until 90% are ready** | | | |
| Coding and decoding | 2% | 5% | 2% |
| Sending and receiving | 84% | 78% | 71% |
| Waiting for receipts, bytes and other sites | 1% | 1% | 2% |
| Waiting for the merge | 12% | 16% | **24%** |
| **The node's cores:** computing, in the kernel, idle | | | |
| Until ready | 10%, 2%, 89% | 17%, 2%, 79% | 18%, 3%, 79% |
| In the merge | 56%, 8%, **36%** | 69%, 6%, 24% | 57%, 8%, **35%** |
| The node's CPU s on the clock; in all | 62; 456 | 133; 732 | 137; 655 |
| The node writes, in GB: the same | 1.5; 24.7 | 2.5; 29.8 | 3.3; 28.1 |
| A site downloads, in MB: the same | 34; 123 | 150; 1,180 | 33; 124 |
| The real site's CPU s: the same | 5.3; 22 | 81; 135 | 5.3; 21 |
| The real site is ready after the publish | 4.0 | 16.5 | 4.0 |
| Peak memory of the node; of the site's pull, in GB | 23.0; 29.5 | 23.1; 29.2 | 14.5; 29.1 |
| Largest error, by probes of every matrix | 6.9e-8 | 5.3e-8 | 8.8e-8 |

All checks passed, and the load was never a limit. In the long run the VM's cores waited 140 s in all for their host, and in the others under 1 s.

**The real site had room for all its changes.** After the first round's spill those are whole matrices, or 14 GB, and it may take an eighth of the VM's 128 GiB. A site of 32 GiB would make most weights on the clock in such a round, as the first run's did.
That took 3.2 s longer, which would put the short round at about 70.4 s. Later rounds change far fewer weights. We could not run a third round of the whole model, since the node's folder would not fit in memory.

### The smaller pilot, and NVFlare

These are of the same commit and VM. One of three runs of `benchmarks.goals pilot` reached our own time limit in its last check, and gave no figures.

| | Round 2 | Round 3 | Round 4 | Goal |
|---|---|---|---|---|
| `pilot` | 4.8 and 4.3 s | **3.1 and 3.0 s** | | 3 s |
| Its uploads, merge, and downloads with decoding | 1.4, 2.3, 1.1 and 1.5, 1.9, 0.9 | 0.6, 1.7, 0.8 and 0.6, 1.7, 0.7 | | |
| `pilot-shared --matrices 28`, on six cores | 2.3 s | **1.8 s** | **1.9 s** | Half of the next row |
| NVFlare on those cores | 3.5 s | 3.5 s | 4.0 s | |
| The same, polling every 0.1 s | 2.5 s | 2.5 s | 2.5 s | |

`pilot` has no cut matrix, so its third round gained nothing: it took 2.9 to 3.4 s before. In round 2 a site now decodes for 0.7 to 0.9 s, where it took 2.5. That round's uploads are slow, and we did not trace why.

### What still stands in the way

- **A quarter to a third of the cores is still idle in the merge.** Busy cores would save 2.9 s of the short round, 3.4 s of the long one, which would meet its goal, and 6.8 s with 24 sites. We did not trace this on the VM.
  The suspects are the stacking, which still runs on threads and spent three quarters of its time waiting on our own machine, and the copies, during which a worker and the node's thread take turns.
- **24 sites need 101 CPU s after the close,** or 12.7 s of eight cores, so even busy ones would give about 73 s. Gram matrices grow with the square of the sites, and all the uploads end at once. That goal needs work on uploads that are not yet accepted.
- **A long round's site needs 81 CPU s** to make every weight with its spill, and ends 3.8 s after its link could.
- **`pilot` is bound by its work.** The node's 10 CPU s take 1.7 s of six cores. Beside NVFlare, the node's 5 CPU s and the eight sites' pulls take about 1.3 s of the shared cores, and the pushes the rest.

## The small pilot, in turns with the release

`python -m benchmarks.goals pilot --rounds 3 --seed 1` ran three times in turns with `54fc1d94`, on an idle VM of 32 cores, at `dfe28fd4`. Every merge was within 7e-8.

| | `54fc1d94` | `dfe28fd4` |
|---|---|---|
| Ready p99 in round 2 | 18.0, 17.4, 17.5 s | 4.1, 4.3, 3.7 s |
| In round 3 | 18.8, 14.9, 14.6 s | 2.6, 3.5, 3.2 s |
| Round 3's uploads; merge | 1.1 to 1.8; 9.0 to 11.7 s | 0.5 to 1.2; 1.4 to 1.7 s |
| Its downloads; decoding | 0.6 to 0.9; 3.6 to 4.3 s | 0.1 to 0.2; 0.5 to 0.6 s |
| The node's CPU s on the clock; in all | 45 to 53; the same | 8 to 10; 52 to 61 |
| A site's MB on the clock; in all | 49.7; the same | 5.9; 28.0 |

One run of three meets the goal of 3 s. The merge is 8 to 10 CPU s on six cores, so it can only gain from less work.

## With the records in workers

[A worker now gets the records](cut-matrices-in-workers.md#a-worker-gets-the-records). The runs with 8 sites are of `02fb3ab1`, and that with 24 of `7e08dcb0`, each on its own VM of the same kind. They include other changes to intake.
**Each column is a single round 2,** by [code/whole_pilot.py](code/whole_pilot.py) under [the trace](code/merge_trace/sitecustomize.py).

| | Short | Long | Short, 24 sites |
|---|---|---|---|
| **Ready p99** | **64.1** | **78.8** | **72.8** |
| Before | 67.2 | 85.8 | 80.2 |
| The goal | 70, met | 85, met | 70, missed |
| The limit | 56.9 | 66.6 | 57.5 |
| Phases: uploads, merge, downloads, decoding | 55.1, 5.0, 3.2, 0.8 | 55.1, 9.3, 13.0, 1.5 | 57.3, 11.5, 3.2, 0.9 |
| The workers' CPU s in the merge | 28.4 | 59.7 | 67.6 |
| **The merge's roofline:** those on eight cores | 3.6 | 7.5 | 8.5 |
| The node's cores in the merge: computing, in the kernel, idle | 77%, 6%, 17% | 85%, 5%, 10% | 79%, 7%, 14% |
| The fold has ended; sites have fetched ahead | 139; 149 | 171; 250 | 176; 186 |
| The node's CPU s on the clock; in all | 51; 444 | 139; 676 | 124; 718 |
| A site downloads, in MB: the same | 34; 123 | 150; 923 | 33; 124 |
| The real site's CPU s: the same | 5.4; 21 | 72; 176 | 6.1; 22 |
| Peak memory of the node; of the site's pull, in GB | 22.4; 29.5 | 22.3; 29.4 | 24.7; 29.4 |
| Largest error, by probes of every matrix | 6.9e-8 | 5.3e-8 | 8.8e-8 |

A run with 24 sites before the jobs kept their first reservation took 82.0 s, with a merge of 18.6 s. Its host took 9% of the cores, so it does not show what either step gains alone.

### What stands in the way now

- **The workers idle for the merge's first second,** while all 43 jobs read and hash their last uploads at once. After that, seven or eight are busy but for one dip with 24 sites. Reading the jobs in turn might save 0.6 to 1.5 s, and was not tried.
- **24 sites would miss by a little even with no idle core,** since the other phases take 61.4 s and the workers 8.5, beside the node's own work. Gram matrices are a third of the arithmetic, and no other part is over a tenth.
  The node idles for 93% of the uploads, so the way to the goal is to work on uploads that are not yet accepted. That helps only sites that end together, and we did not build it.
- **The real site still keeps 14 GB of prepared changes** after the first round's spill. With 32 GiB it would be about 3 s later, as estimated above.
- **Round 2 of `pilot`** has uploads of 1.1 to 1.4 s in place of 0.5, which we did not trace, and its sites rewrite every weight.

### The sites' three ways

[The manual](../docs/performance.md#a-sites-operations) has the waits of `train`, a `Learner` and a plain `pull`, which all fell by about 40 to 50%.
With 15 layers of 576 x 1536, where nothing is deferred, both releases took 2.6 to 5.2 s on a busy machine, and neither was ahead.

A `pull` that shares its cores and disk with the node is slower than the release's while the fold runs: 9.0 and 4.4 s against 5.1 and 2.8, in one run. With free cores, one 8B layer took 1.3 to 1.8 s against 1.4 to 1.6, with the same CPU time.
There, a `push` that came during the fold took 1.7 s in place of 0.9. We did not trace that, or time a plain `pull` on a slow link.
