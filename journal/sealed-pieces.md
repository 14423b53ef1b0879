# Sending a version's pieces before it is published

## The problem

In [the national slice](national-slice.md) the sites' links idle for the 21 s between the close and the publish, and then need 60 s for the download.
Most shards are finished well before the last. But a merge can be withdrawn, and its difference from the next one is a site's update, so sites must not be able to read what they get early.

## Options

| | |
|---|---|
| A random key for each attempt, which the publish releases | Not built. It needs a new fact in the ledger, which every way of withdrawing a merge must replace. |
| **A key from each piece's own hash** | Built: `code/sealed_pieces.patch`. Only the published manifest has the hashes, so there is nothing to manage, and a withdrawn piece never opens. |

A waiting site is woken at the close, and reads one stream from its node until the publish. The stream has the sealed pieces end to end, in the order in which the node fetched them.
It comes in 50 equal blocks, two a second, up to half of a usual download. So no write shows a piece's size, and fast links do not take the node's.
With the manifest the site finds and opens the pieces, and fetches only the rest.

## Figures

Ten layers on the same 16 servers, one round each.

| | Ready p99 | Floor | Close to publish | Downloads |
|---|---|---|---|---|
| Without | 182.9 s | 145 | 21.3 | 68.7 |
| With | **175.2** | 143 | 40.0 | 43.0 |
| Without, and a node killed just after the close | 190.5 | 140 | 33.8 | 65.8 |
| With, likewise | **200.3** | 139 | 68.2 | 41.9 |

With the patch the load processes fell behind for a few seconds each, so real sites would do a little better.

## Why it is not shipped

Sending takes about 2.5 of a node's 4 cores, and the merge needs the same cores, so it takes twice as long. We had expected the largest gain when a node is lost.
But its sums are then made again from the start beside the sending, the stream runs out, and the links idle after all. The target loses a node in every round.
Sites on fast links, which need only 25 s, wait 10 s longer even without a fault. And the times at which blocks come still tell a little of how far a merge has got.

It may pay on nodes with more cores. The next things to try are to send only to sites on slow links, and to stop while a shard is repeated.
The patch is a prototype: it has no tests, its stream is not in the node's memory plan, and it does not keep to a caller's timeout.
