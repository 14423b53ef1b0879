# All of a node's memory and files in one plan

Figures are from one shared machine of 24 cores, one run each.

## Shares that follow the machine

The sections after this one describe a plan whose buffers stopped growing at 6 GiB. A node of 512 GiB then had the same 2.15 GB for finishing as one of 18,
so it finished one matrix of an 8B model at a time, and it decoded half of a 70B model's heads again for every upload. Every share is now a proportion.

| GB at 16 GiB | Before | Now |
|---|---|---|
| Sums | 9.3 | 8.6 |
| Finishing | 1.9 | 2.9 |
| Decoded heads | 0.7 | 1.4, and what the sums leave |
| The previous version | 1.2, decoded | what the sums leave, as it is stored |

Most of the sums' share is free in most rounds, so caches borrow it, and a sum recalls the loan. We considered a mapped file for the heads and did not build it:
it needs checksums, room on the disk and a way out when the disk hangs, and the loans hold the heads of a 70B model on 8 GiB. A mixture of experts with 6.6 GB of heads can still exceed a node of 16 GiB.
We later tried the share that would hold those, 28 parts in place of 6. A node of 16 GiB then had 4.7 GB for sums in place of 8.6, one of 15,000 MiB could not finish four matrices at once, and one of 512 MiB had nothing for sums.
So we kept the share. Heads that are not kept cost reads, and never a round.

A job with few sites reserves 41 MB for a matrix of 4096 x 4096, and 213 MB once its sum is dense. Growing the reservation in place could deadlock, with each job holding a part.
So the job starts again with the larger one, which repeats at most a few hundred components and the reads that were under way.

A tile waits for its head, which another node may make. If tiles fill both nodes' memory, neither makes the other's head. So a job that has only such tiles
gives way to any job of a closed round that can go on. `tests/simulation/test_tiles.py` stands still without that.

Adding up all the worst cases of a tile gave 44 bytes a weight at first, against 30 before, and nodes would have refused models that they had merged. Finishing was made leaner, and
the test of whether a shard fits at all now takes the previous version at its usual size, 3 bytes a weight beside the base. Each claim takes the real size.
That still asked for 47.5 GB where 39.1 had done, since the buffers now grow too. So a shard may count on the heads' share for its worst case, and on buffers beyond 6 GiB, and is then merged alone.
A usual round takes two thirds of the worst case. On the smallest node that is allowed, the worst updates together with full caches can exceed the plan.

| The smallest node, in GB | Before | Now, without tiles | With tiles |
|---|---|---|---|
| 4096 x 4096 | 1.14 | 1.05 | 1.05 |
| 8192 x 28672 | 11.2 | 9.8 | 1.6 |
| 128256 x 4096 | 23.3 | 22.3 | 3.4 |
| 128256 x 8192 | 39.1 | 38.8 | 3.5 |

A tensor that is trained whole gains nothing from tiles. It is a matrix of 128 columns, and the stacks for its many rows outweigh its sum.

## Heads and documents

Decoded heads had a limit of their own, 1 GiB, outside the plan. A node of 512 MiB went past its memory on one upload of rank 1
to a model of 2,400 matrices of 256 x 256 at `max_rank` 256, whose heads take 600 MiB.

A share for the cache was not enough: with 1,800 such matrices the node still reached 613 MiB. Records of rank 1 are so small that one run
of 2 MiB spans a thousand matrices, and the run held all their heads. Now a head that the cache cannot keep counts towards its run. Heads that
are kept do not, so runs at the full size are as long as before. The peak for 2,400 matrices is 206 MiB.

The new shares came out of the early reads, from 12/24 of the buffers to 7/24. Taking them from the sums would have changed which
matrices a node can merge, and could have stopped a model that ran before. At 16 GiB the early reads hold 8 matrices of 4096 x 4096
in place of 14, and a node of the full size owns 3 or 4. A node that owns more than 8 reads the rest after the close; that cost was not measured.
Finishing went from a quarter of the buffers to a third, or 5.1 such matrices. Exactly 4 would have been 3 on a real machine of 16 GiB, whose kernel keeps some.

Documents and lists of pieces were limited to 64 each. That is no bound on bytes, and it is too few for 200 models.

## The head's rank

The plan for finishing went by a matrix's entries alone. The head's SVD and its patch go by the rank, so a narrow matrix of a high rank took twice its
share. These are MiB in a third round, at the worst of float32, float64 and mixed sums. A thread's are numpy's peak and the previous version. A worker's
are its resident peak, less the 11 to 16 MiB of libraries that it shares with the node.

| Matrix, rank | A thread took | Planned before | Now | A worker took | Planned before | Now |
|---|---|---|---|---|---|---|
| 256 x 256, 256 | 11 | 1 | 16 | 19 | 5 | 19 |
| 576 x 576, 64 | 8 | 7 | 10 | 17 | 16 | 19 |
| 1024 x 1024, 64 | 23 | 22 | 23 | 40 | 42 | 43 |
| 1024 x 1024, 256 | 36 | 22 | 57 | 50 | 42 | 77 |
| 8192 x 256, 256 | 124 | 44 | 194 | 226 | 110 | 260, so it is left to a thread |
| 4096 x 4096, 64 | 343 | 352 | 356 | | | |
| 4096 x 4096, 256 | 360 | 352 | 369 | | | |

A worker also takes up to 5 MiB whatever the matrix, which the plan leaves out.

Adding the head's need to the rest was tried first. It planned 384 MiB for the full size, which takes 343, and a node of 640 MiB could no longer merge a
matrix of 2560 x 2560. The head and the grid are made one after the other, so the plan takes the larger.

## The worst case of finishing

Bytes an entry of a bfloat16 matrix of 2048 x 2048, as a limit on data counts them, with the sum and the previous version. The plan has 30.
Each is the worst of three rounds and a rollback. Every pack has the same hash as before.

| Starts, and updates | Before | A leaner coder, and inputs let go | And fallbacks without whole temporaries |
|---|---|---|---|
| bfloat16, ordinary | 36 | 23 | 23 |
| bfloat16, as large as the weights | 62 | 27 | 27 |
| bfloat16, one row moved far | 62 | 54 | 26 |
| bfloat16, erased | 69 | 37 | 29 |
| float32, ordinary | 66 | 29 | 29 |
| float32, erased | 74 | 50 | 29 |

- **The coder** reserved 16 bytes a move for fields that only factors have, and kept four lists of 13. It now keeps a bit and a context for each cell, and measures
  a move as it codes it. That takes 10 bytes in place of 38. For 16 million cells it takes 48 ms in place of 45 if 2% move, and 302 in place of 464 if all do.
- **The previous residual and grid** are deleted as soon as they have been used. The patch is coded before the whole grid, so that the old cells can go between the two.
- **The dense fallback** works in place. The far move was mended by [measuring the starts natively](grid.md).

Planning for the old worst case would have tripled every model's need, and nodes would have refused after an upgrade what they had merged before. Planning by the starts'
dtype would not have been enough, since large updates give bfloat16 the same wide cells. Coding a patch in pieces would have changed its format.

## Forms

Thirty pushes of 104 MB with curl took a node that plans with 1 GiB to 1.8 GiB. All were coded at once, and each code and mapped file stayed until its receipt.

| Option | Verdict |
|---|---|
| Claim memory from the coding until the receipt | Not tried: a node would check and copy only one or two forms at a time |
| Claim from the share for large requests | Not tried: `pull.tar` holds that for a whole slow download, and curl cannot resume a push that gives up |
| Write the upload to a file under a claim, and stream that | Chosen: 832 MiB for the thirty, sums included, in 20 s |

Forms are no longer coded. Coding saved nothing on the site's link, and needs the whole code in memory, since the header comes first. The cluster
now stores and copies such an upload at its plain size, and need not decode it.

## Open files

With a limit of 1,024 files, 1,100 waiting sites left the merge none, and so waited for ever. A limit at the listener alone would keep out the
uploads and the peers that the round needs. So there are three nested limits (`flow/files.py`), and a crowded node keeps no site's connection idle.
The 128 KiB for a connection is an allowance, and was not measured.

## Idle models

Three nodes with 200 idle models:

| | Cores |
|---|---|
| Before | 0.7 |
| No timer for a round without uploads, and documents bounded by bytes | 0.39 |
| The scrub paced at 8 blobs a second at most | 0.11 |
| No idle models, for comparison | 0.05 |

The first guess, that the schedulers' timers and their reading of layouts were all of it, was half right. A profile showed the rest: the scrub was paced by
bytes alone, so it went through thousands of tiny blobs every ten seconds.

Those models had never had a round. Once each had one version, which its site never fetched, the three nodes took 0.22 to 0.26 cores over 60 s, in four
samples. The node that keeps the dashboard's turnaround asked all others about each such version every 5 s, for good. It now rests for a quarter of the
version's age, and five minutes at most. That gave 0.18 in the minute after the last round, and 0.13 three minutes later, with at most 0.15 in any 5 s.
New models still take 0.11, and none 0.05 to 0.07.

## Outliers

CPU seconds for all of a round's checks under `refuse_outliers`, as the median of three:

| Sites | 500 | 2,000 | 8,000 | 32,000 |
|---|---|---|---|---|
| The usual norm afresh for every upload | 0.24 | 4.1 | | |
| Only once the round has grown by a share (shipped) | 0.017 | 0.071 | 0.43 | 2.0 |

## Wheels

The headers of Python 3.12 return None without a new reference, even under the limited API of 3.11. Mending each use would last until the next
`Py_RETURN_NONE`, so `setup.py` puts one header before every module. Trying a wheel from 3.15 on 3.11 then showed a second fault of the kind: 3.15 puts
the platform into the files' names, so earlier Pythons do not find them. CI therefore builds with both.
