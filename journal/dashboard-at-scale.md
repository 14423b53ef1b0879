# The dashboard, status and metrics with many sites

## The problem

Every 2 s the page fetched every site twice and every matrix, as plain JSON. Through a link of 1.6 Mbit/s, 5,000 sites
need 17 s. The page gave up at 15 s, and said that the node did not answer. The node made those answers, `status` and
`/metrics` on its event loop.

## Options

| For the bytes | |
|---|---|
| Compress only | Not built. Each upload's name is 32 random bytes, so 50,000 sites cannot take under 1.6 MB. |
| Send what changed since a revision | Not built. Each upload changes every share and may change any flag, and the first load is as large as before. |
| **The node searches, sorts and pages** | Chosen. That logic moved from the page to `server/dashboard/`. The table comes inside the overview, so a question and its conditions are still of one revision. The price is that a page without its node cannot search. |

| For the loop | |
|---|---|
| Running totals | Not built, but for the count of valid tokens. Flags depend on medians, so they would need a second implementation. |
| Yield between slices of a walk | Not built. The view moves meanwhile, so it needs the same copy, and every function becomes a generator. |
| **A thread reads a copy of the view's tables** | Chosen. Facts are frozen, so the copy is shallow. The functions stay as they were. |

## Figures

One real node had uploads from 98% of its sites, on a machine with a load of over 100 on 32 cores. A site was enrolled before each
request, so nothing was cached. The stall is the slowest answer to `/live`, asked every 10 ms, in each of four requests.

| | 5,000 sites, before | after | 50,000 sites, before | after |
|---|---|---|---|---|
| Bytes of a refresh | 3.4 MB | 40 kB | 34 MB | 51 kB |
| First table in Chromium at 1.6 Mbit/s | not in 40 s | 1.3 s | not tried | 2.7 s |
| Stall in a refresh, ms | 72 to 132 | 12 to 29 | 1,452 to 1,875 | 66 to 105 |
| Stall in `/metrics`, ms | 94 to 171 | 13 to 28 | 1,195 to 1,676 | 52 to 66 |
| Stall in `status`, ms | 28 to 70 | 6 to 14 | 361 to 481 | 23 to 149 |
| CPU of a refresh, s | 0.14 | 0.16 | 2.1 | 2.2 |
| The same if the round has not changed, s | 0.13 | 0.06 | 1.7 | 0.5 |

The thread alone gives the stalls, and keeping the rows until the round changes gives the last line. Paging and compression were not
measured apart. The overview of a model with 18,000 matrices and no sites takes 2.8 kB, since 30 neighbours share a box.

## What the thread does not gain

It holds the interpreter's lock, so the loop answers but does little. With 48 clients uploading as fast as they could to a node of
56,000 to 71,000 sites, in two runs of 5,000 uploads each:

| | Uploads a second | The slowest upload |
|---|---|---|
| No page open, before; after | 428 and 590; 500 and 587 | 0.6 s; 0.3 s |
| A refresh after each 2 s of rest, before | 173 and 234 | 3.4 s |
| The same, after | 240 and 261 | 1.9 s |
| Resting three times as long as a refresh took, up to 8 s | 306 and 268 | 2.3 s |

The page now rests in that way. It gained less than the rest suggests, partly because these short runs begin with a refresh and
had the most sites. So at this size an open page still costs a saturated node up to half its rate. A refresh there took up to 4.5 s,
which is near the 5 s of silence at which the page warns. The cure would be to keep the measures in columns, and flag them with numpy.

Still on the loop are the decoding of an earlier round's receipts, once, and the encoding of the whole `/sites` and `/report`.
The overview still has the means of every round, so it grows with a model's age.

## Found by looking

With `--sample`, the table of an earlier round called every site that had rested "missing". The draw is not kept, so they are now "absent".
