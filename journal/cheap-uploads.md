# An upload on many nodes

## The problem

An upload of 0.3 MB cost 24 nodes nearly twice the CPU that it cost 3. We expected the growth to lie in messages, since nothing over 128 KiB was [batched](upload-batches.md), and each retry asked every node for its start.

The load is 1,500 lossless uploads of 24 matrices of 128 x 128, with ranks from 4 to 64. We weighted each sample of the loop by its thread's CPU time, and timed every trip to a thread.
With 24 nodes on five busy cores an upload cost 79 ms, and much of that belonged to no upload:

| Work | ms an upload | What it grows with |
|---|---|---|
| Timing a core by the wall's clock, and by the thread's | 8.4 and 1.5 | Nodes and seconds |
| Requests for slices, 2.0 an upload | about 5 | Pairs of nodes and seconds |
| Asking for starts, 3.5 an upload, and probes, 1.9 | over 3 | Nodes and retries; nodes and seconds |
| Following the ledger | 2.2 | Nodes and uploads |
| Saving the witness | 1.6 | Nodes and seconds |
| Looking for missing copies | 1.2 | Nodes and seconds |

Work that goes by the second feeds on itself where nodes share cores: it lengthens the round, which adds more of it.

## What each change gains

These ran on a shared Xeon at loads of 27 to 97, so trust the counts more than the times. Only the first two rows were switched off singly, in turns.

| Change | Without | With |
|---|---|---|
| Uploads of up to 1 MiB go in batches (3 nodes) | 20.9 and 19.6 ms; 150 wake-ups and 0.82 or more copy requests an upload | 13.5 and 15.9 ms; 87 and 0.15 |
| Each training has its own key (5,000 tiny uploads on 4 nodes) | 0.21 and 0.17 proposals an upload | 0.09 and 0.11 |
| Larger batches, which wait 50 ms for each four nodes (24 nodes) | 1.2 to 1.9 ledger transactions an upload | 0.6 to 0.9 |
| A resume asks five homes and its own gateways (24 nodes) | 10 to 18 questions a retry | 7 |
| A core is timed only if four naps end late, or every 20 s | 8.4 ms | 4.6 to 7.5 ms. Those nodes really were held back, so it often ran. |
| The short timing keeps its arrays | 1.5 ms | 0.5 to 0.7 ms |
| In a rush, a node that gives no receipt saves its witness once a second | 0.7 to 1.0 saves an upload | Not measured well |
| In a rush, missing copies are looked for every 5 s; small slices are hashed on the loop | | Lost in the noise |
| The signatures of positions are cached | 0.33 ms of the loop for each site's round | Too little to show in the profile |

All together, in turns on a quiet AMD EPYC of 32 cores, with training ids on both sides. The later figures also have the quicker check of records.

| | 0.8.0 | Now |
|---|---|---|
| 3 nodes, ms an upload | 30.0, 31.8, 34.0 | 20.8, 18.2, 17.1 |
| 24 nodes, ms an upload | 68.0, 49.7, 58.6 | 28.1, 34.1, 28.4 |
| 24 nodes, seconds of uploads | 6.6, 4.5, 5.4 | 2.2, 2.6, 2.2 |

By the medians, 24 nodes cost 0.48 of what they did, which just meets the goal of a half. They cost 1.56 times what 3 do, where they cost 1.84, and the goal of 1.25 is missed. The load was a limit on 24 nodes.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A batch in the ledger | One blob and one guard for a range of sites; a key for each site | A key for each site, so exactly-once keeps its one guard. The other was not built. |
| The largest upload in a batch | 128 KiB; 1 MiB; any | 1 MiB. A stream is read in steps of at least that, so a batch leaves a resume no less. Larger uploads would wait whole in memory. |
| Finding a start | Ask all; holders announce their starts; holders follow from the upload's name | By the name. Announcing takes four requests for each slow upload, which is about what asking all takes at 2% of cuts. If the likely nodes lack over 4 MiB of what was sent, or the site cannot name its gateways, all are asked as before. |
| Trainings' keys | 4,096; 65,536; one for each, deleted after its round | One for each. With 100 writes that a view lacks, a group of 24 meets one of 4,096 keys 44% of the time. More fixed keys would stay for good. The price is one more event an upload, which [was at first on the clock](bugs/publish-deletes-every-training.md). |
| Models in one batch | Apart; [together once their rounds have begun](code/shared_batches.patch) | Apart. With 100 models of 40 sites an upload cost 12.1 ms apart and 13.2 together, and the batches were no fuller. |

## Bytes between zones

A node now reads from a holder in its own zone, unless another is healthier. `exactmerge_cross_zone_bytes_total` counts the rest. These are MB in three rounds of 300 sites, with 18 matrices of 1024 x 1024, on nine nodes in three zones:

| | Slices | Blobs read, and large third copies | Second copies, and small third ones | Probes | All |
|---|---|---|---|---|---|
| Any holder | 121 | 375 | 622 | 232 | 1,352 |
| The own zone first | 76 | 301 | 623 | 237 | 1,238 |

**The goal of half is missed, and no choice of reads can meet it.** Three copies in three zones send each upload and result across twice. Computed for the national size, that is 664 of about 850 GB.
An upload has two copies while it is merged, so a third of the slices still cross. That leaves about 750 GB. We did not run a national slice: one that fits a machine has a single node in each zone, and so no choice.

## What stands in the way

- **More nodes.** Each further node still adds 0.5 ms to an upload. It applies three events, checks a header and decodes its own slice, and asks about eleven holders every 2 s. Longer waves would cut the requests, but the rules for repeating shards are tuned to that gap.
- **50,000 sites in 60 s.** Four nodes would have 4.8 ms of their interpreters for each site. With 20,000 sites on the busy Xeon, the loops alone took 3.9 ms until the close and 3.6 after it, over five requests in which no function has a tenth.
  The goal needs several processes behind a node's port. Our one run at full size ended its round, but our time limit cut off its check and its report, so there is no figure.
- **Enrolment.** 50,000 sites still take 35 s. A scan for the next site's number is 6 s of that, and the rest is mostly 1,250 writes, one after another. None of it is on a round's clock. [The scan has since gone](many-sites.md).
