# Even shards: tiles of large matrices, and groups of small ones

## The problem

Up to 0.6.0 a matrix was the unit of everything: one sum, one result in the ledger, one blob, one row of the manifest. The first target had 224 equal
matrices, so that looked even. Real models are not.

- **Large matrices set the time.** One layer of an 8B model took 54 to 60 s from close to publish on a node of four threads, using one of them.
  A head of 128256 x 4096 was refused by a node of 16 GiB. A lost node's matrix was made again whole, by one heir.
- **Small matrices set the overhead.** Each cost two ledger revisions, three files, five requests and 815 bytes of the manifest in every version.
  Qwen3-30B-A3B has 18,624 of them, and the limit was 4,096.

## The design

`Layout.shards` follows from the shapes and from two numbers that are stored in the layout. A shard has some heads and some tiles. That one type covers a group,
a whole matrix, the head of a cut matrix, and one of its tiles. A layout of format 1 reads as "tiles of 2^30 weights, groups of none", which gives each matrix one shard
and one tile with its own number. So old models run through the same code, with the same dither, and no stored byte is migrated.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| The shape of a tile | Whole rows | Squares of 4096 x 4096, with the factors coded in segments | Rows are contiguous in a checkpoint, and the upload's codec stays as it is. The price is that every tile needs all of A. A node decodes a record once for all its tiles of the matrix, so it pays that only where a matrix is spread over nodes |
| The head of a cut matrix | A shard of its own, chosen from the factors and recorded first | A distributed SVD | One dependency and no barrier. Any head is exact, since each residual is taken against it |
| Which head a tile belongs to | Its result names the head's hash | Relying on every node making the same head | Two processors can round a head differently. With the name, a lost head that is made again voids its tiles, and nothing else needs to know why |
| Giving up a head | The tile that fails records a head with a B of zero over it | Deciding in the head's shard | Only a tile sees its weights. It costs a second merge of that matrix, in a case that needs a head which cancels the weights |
| A group's pieces | One bundle of each kind, with one hash | A row for each matrix | A bundle of one item is that item, so old blobs are bundles already |
| A group in which one tile gets new steps | Its patch brings that grid whole, beside the others' patches | Sending all its grids whole | With many tiles in a group, some tile would often have new steps |
| Fixed tensors | Up to 128 in a blob, each a part with its own hash | A bundle | A site that brings its own base checks each tensor by itself |
| Residuals | Served packed, as stored | Served plain | The manifest needed the hash of 8 bytes a weight, which forced a dense copy. Old models keep that, so that clients of 0.6.0 can go on with them |

Only the first column was built. The others were rejected by reasoning, and have no figures.

## What it gains

One run each, on a machine of 32 shared cores at a load of 35 to 65, so trust the counts and the CPU times. "Shards" also has this release's faster sums and finishing.

**Tiles by themselves**, all on this release's code: `exactmerge bench --shapes 21504x5376 --sites 40 --pulls 1 --nodes 1 --node-cores 4 --node-gib 12 --rounds 3 --tile-weights N`, rounds 2 and 3.

| `--tile-weights` | Tiles | Close to publish, s | Node's CPU s | Node's peak, GB | A site's pull, s | Round 3's download, MB |
|---|---|---|---|---|---|---|
| 0 | 1 | 4.8, 6.0 | 8.8, 8.6 | 4.3 | 1.5, 1.4 | 2.13 |
| 2^26 | 2 | 3.8, 3.0 | 6.3, 6.1 | 2.6 | 0.7, 0.8 | 2.13 |
| 2^24 | 7 | 2.2, 3.2 | 6.0, 5.9 | 2.6 | 0.6, 0.7 | 2.13 |
| 2^22 | 28 | 2.5, 2.5 | 6.1, 5.9 | 2.5 | 0.8, 0.7 | 2.14 |
| 2^20 | 111 | 2.5, 2.8 | 7.8, 8.8 | 2.5 | 0.6, 0.7 | 2.18 |

Cutting costs no bytes and no CPU down to 2^22. We kept 2^24, which has a quarter of the blobs and leaves 4096 x 4096 whole. The first row also pays for the hash of the plain residual.
The least memory that the plan asks of a node falls from 10.5 to 1.5 GiB for 8192 x 28672, and from 21.7 to 3.1 GiB for 128256 x 4096.

**Groups.** 4,000 matrices of 128 x 128 on three nodes with etcd, and one site of rank 16. They make 250 shards. Counts and node CPU are for each matrix, and a version includes its third copy.

| | 0.6.0 | Shards | 18,624 of 32 x 64, in 444 shards |
|---|---|---|---|
| A version: ledger revisions, files, requests | 2.0, 3.0, 4.6 | 0.12, 0.19, 0.31 | 0.04, 0.07, 0.12 |
| Manifest | 3.3 MB | 0.30 MB | 0.78 MB |
| Creating, with its third copy: node CPU | 17 ms | 2.9 ms | 1.1 ms |
| Close to publish: node CPU, of which on the event loops | 25.7 ms, 8.4 | 13.3 ms, 1.0 | 6.8 ms, 0.5 |
| Third copy: node CPU | 18.7 ms | 1.9 ms | 0.8 ms |
| etcd's CPU for a version | 9.0 ms | 0.8 ms | 0.4 ms |

The loops, the copies and etcd are what grouping gains by itself: about nine tenths. What is left is the arithmetic's own cost for a matrix, 6 to 12 ms of short calls.
At an expert's real size of 768 x 2048 that is 4 to 8 ns a weight. The manifest still has one number for each matrix, the norm of its head.

**An admin's operations**, from `benchmarks/admin_operations.py` on one node of four threads. Each cell has the seconds, and the CPU seconds of the node and the client together.

| | A layer of 8B, 0.6.0 | Shards | 2,000 of 128 x 128, 0.6.0 | Shards |
|---|---|---|---|---|
| Create | 4.7, 3.1 | 1.4, 2.2 | 37, 16 | 3.1, 4.4 |
| Merge of round 2 | 60, 62 | 3.4, 7.3 | 19, 36 | 7.6, 27 |
| Rollback | 52, 55 | 3.2, 6.3 | 44, 49 | 3.9, 14 |
| Audit | 74, 36 | 16, 20 | 22, 24 | 8.9, 11 |
| Backup | 7.0, 5.0 | 4.5, 4.4 | 14, 20 | 0.8, 1.5 |
| Restore | 3.1, 3.8 | 4.1, 3.9 | 14, 18 | 1.7, 2.4 |

The audit was then the slowest by far, and its memory had doubled, since it now compares tiles on all cores. It made three dense products where two do, and unpacked both residuals whole.
Mending both took two large matrices from 8.5 to 6.5 CPU s and from 2.5 to 1.3 GB. That is still 55 ns a weight, of which the float64 products take 14. We stopped there:
the audit is plain numpy on purpose, so that it shares no arithmetic with the mergers.

## What went wrong

- **A group was bounded only by its weights.** A sum keeps stacked factors, whose memory goes with rows plus columns. A test of 1,800 matrices at rank 256 on a node of 0.5 GB was refused, where 0.6.0 took it,
  and 256 thin matrices would have needed gigabytes. A group now has at most one row or column for 512 of `group_weights`, or 4,096 if that is more.
- **The last tile took both the odd strip and the remainder** of rows, and could be 2.6 times the size asked for. A test over random shapes found that before any model was stored.
- **We expected the audit and the benchmark to need only new indices.** Both read residuals by byte range, as plain float64. Serving them packed meant reading by tile everywhere.

## The tests

No fault test lost a fault, a limit or any work. The fault runs, the simulator's timed rounds and the independent check's large model set `group_weights=0`, so their nodes have one shard for each matrix, as before.
`--shards` adds a second shape, with a cut matrix and a group in every layer. The suite runs 20 more seeds, one more schedule of every fault, and the four crashes around a result on it.

Two runs of 500 rounds on that shape, with 80 crashes, broke no rule: the merge error was at most 0.15 of what promise 4 allows, and the worst of 7,198 starts was 0.85 units off.
240 further seeds of the simulator passed too, and so did the 11 lasting faults.

Two tests changed with the limits. The body that is too large for `POST /v1/models` is now over 64 MiB, and the limit of 8 MiB is tested on another route.
The test of older sites beside new ones creates its model with `tile_weights=0`, and a new test has them told to upgrade otherwise.

## What is left

- A model of 0.6.0 cannot be cut in place, since a tile's dither and grid differ from its matrix's. It must be exported and created anew.
- Cutting does not help a large tensor that is trained whole. It is a matrix of 128 columns, so its head and its records are as large as it is, and those are not cut.
- If one tile of a group needs a dense base, the whole group's base is stored and sent again, and its grids come whole until that ends.
- An upload's entry has a bit for each matrix: 3 kB at 18,624, and 11 kB at the limit.
