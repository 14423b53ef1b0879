# The whole pilot

## The question

Every figure for the pilot had come from a slice, or from a billion weights. A slice has a share of the cores, so it cannot show whether the node keeps all eight busy.
The goals for ready p99 are 70 s for short rounds and 85 s for long ones.

**A short round of the whole model took 89 s, against 167 s with `54fc1d94`, so its goal is missed.** A long round was timed only on a quarter of the model, and took 80 s.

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
