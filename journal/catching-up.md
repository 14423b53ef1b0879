# Catching up in one step

## The problem

A site that had missed rounds fetched every patch, or the whole grid once a patch had expired. Under `--sample` that is every site in every turn, so a twelfth of the sites still took 85% of the egress.
The goal was that 8 missed rounds cost at most 3 rounds' bytes and 12 at most 4, also past the kept versions, and with nothing kept that retention has removed.
[The manual](../docs/patches.md#catching-up) has today's figures. The step meets the goal for long rounds of synthetic sites, and misses it for short ones. We had too few long rounds of real training to tell.

## The floor

A site that has missed 8 rounds is 9 moves behind. It must learn each count's difference, so we took the entropy of those differences as the floor, and added the head.

The real moves are from pythia-410m's last layer, with 8 sites of rank 16 on 8 kinds of text, and 40 rounds of 100 steps at a rate of 3.5e-4. Their patches are as large as [those of 200 steps](size-of-a-round.md) at the default rate.
We replayed their factors through `benchmarks.catching_up`. It is one run, of matrices that are 1,024 wide, so the head is a large part.

| Bits a weight, in round 40 | 8 missed | 12 missed |
|---|---|---|
| The floor | 1.66 | 1.89 |
| In rounds of 0.55 bits, as 0.9.0 sent them | 3.0 | 3.4 |
| In today's rounds of 0.41 bits | 4.1 | 4.6 |

So the goal lay at the floor when it was set. The margin that now holds a count back made rounds cheaper, and left the floor where it was: it spares the moves that would have been taken back.
No code that treats the counts one by one can meet the goal for such rounds.

What a site knows lowers that floor little. The old count as context gave 0.03 bits, and each row's and column's share of moves 0.04. We use neither.

## The options

Sizes are bits a weight without the head, for 8 and 12 missed rounds of 3e-5 in round 100. `journal/code/catching_up_ways.py` has the losers.

| Option | Size | Verdict |
|---|---|---|
| Every patch | 2.0 and 2.9 | They expire |
| The whole grid | 4.2 | |
| The counts without their history | 2.3 | It grows with the model's age |
| A patch from the site's old grid | 1.04 and 1.20 | The floor. But a node needs the expired grid, anyone could get that back from the patch, and laps of 12 rounds need 23 such patches |
| Each count's remainder by a number that covers the largest move | 2.3 and 2.6 | No old state, but rare large moves set the price |
| **A polar syndrome of each bit plane** | **1.17 and 1.31** | No old state, and one file for all |

A node takes the polar transform of each plane, and sorts the result by how much each row tells. A site reads a prefix and decodes it against its own counts.
We chose a polar code over a sparse parity code on paper: its order is nested by nature, making it is only XOR, and decoding is one pass with no iteration.

The site alone chooses the rate. It compares a sample in the header with its own counts, reads the entropy and a margin, and reads more if a plane's check fails. So the decoder can improve with no change of format.
A rollback or new steps need no rule of their own, since they only make the old counts a worse guess.

| Frame | Bits above the entropy, with the best prefix |
|---|---|
| 2^14 | 0.20 |
| 2^16 | 0.15 |
| 2^18 | 0.12 to 0.13 |
| **2^20** | **0.11** |
| 2^22 | 0.09, and a third slower |

The order is that for erasures. Mixing in the recursion for flipped bits gained under 0.005 or lost up to 0.02, and odds twice as fine changed nothing.
A margin that was fitted to synthetic moves spent 0.05 bits too many on real ones, whose upper planes are mostly erasures. Filling a frame's end with known zeros is not free either, so frames are shortened until that is at most a ninth.

## The history was the hard part

A cell has four bits of history, which the next patch is coded against. They tell of the last six moves, so no difference predicts them, and they cost 1.9 bits: more than the syndrome.
We had overlooked that at first. A site that has caught up therefore holds counts alone, and the manifest has a hash for those.

| For a site that then follows the rounds | Costs | Verdict |
|---|---|---|
| **Fetch the history, ahead** | 1.9 bits, once | The site is like any other again |
| Patches that need no history, made on demand | 0.009 bits more in each round | Cheaper for 200 rounds. But one such site makes each zone code every patch again for good, and asks for each shard by itself |
| A syndrome in every round | 0.14 bits more in each round, and about ten times the CPU | |
| Drop the history from the format | 4% more for every patch, and 45% less for a whole grid | The best. But earlier clients could not decode the patches |

The history saved 15 to 30% of a patch while counts flickered across their edges. With the margin it saves 4%, so it should go once no client that needs it has to be served.
Until then a site that takes turns never fetches it. Any other site waits for the syndrome only, and pays for both. So it keeps to the patches while those are kept and cost less than the whole grid.
In a model's first rounds the counts are cheap by themselves, and such a site takes the whole grid.

## Where it is made

A stored syndrome would add 0.55 bytes a weight to every version, for sites that may never come. So it is made when a site asks, from the `grid` piece, and lives in the cache for bases.
One node in each zone makes a shard's, so no byte crosses a zone for it. If that node is silent for 8 s, the asking node makes it too.

Our first key for that cache named no real blob, and so the end of a fold swept it away and each syndrome was made twice. It is now named after its version's blob, and goes when that does.
Chunks that a node only passes on have no place in that cache, where they would push out what it has made.

That cache is a thirty-sixth of the memory. A pilot's syndromes take four times as much, so each site that came by itself had them all made again, at 22 ns a weight against 2 for serving the whole grid.

| Option | Outcome |
|---|---|
| Say that there is none, once it has been pushed out | It costs more than it saves. At list prices, making a billion weights' syndrome is $0.0003, and the 0.3 GB that it spares are $0.015. |
| Write it to the disk when it is pushed out | The cache would have to hold it until that write has ended. |
| **Write it to the disk when it is made** | Kept. It is one nameless file for each model, which is never synced. |

The file takes only room that even a third copy could have, and goes as soon as a write would leave less. Each item is checked against a hash in memory, and made again if that fails.

## On a fast link

At first every shard took its syndrome, which made a pull on a fast link four times slower. A young model paid the same and gained nothing: the nodes made each syndrome, and the site read the header and took the whole grid.
We timed `Site.fetch` for 151 million weights in 48 shards, 6 versions behind, with three nodes of 2 GiB and the site on the same 8 busy cores. Each cell has seconds and MB. The last column has the median of three runs, and the others one run.

| Link | The whole grid | Every syndrome | **With a lane for the other way** |
|---|---|---|---|
| Loopback | 1.0, 99 | 3.9, 22 | 1.3, 85 |
| 1 Gbit/s | 1.1, 99 | 4.3, 22 | 2.0, 82 |
| 100 Mbit/s | 9.6, 99 | 5.1, 22 | 5.1, 37 |
| 30 Mbit/s | 35.9, 99 | 8.1, 22 | 8.3, 24 |
| Loopback, with a grid of under a bit a weight | 0.6, 18 | 2.3, 18 | 0.5, 18 |

Shards now take the first lane that is free, and one lane fetches whole grids or patches. That needs no estimate of the link, which a crowd would make wrong a second later.
A lane that stayed open cost 31 MB at 30 Mbit/s, so it closes once the catch-ups have overtaken it. While it is far ahead they get no further lanes, which spares the cores.
The first four shards still wait for their syndromes, so the fastest links lose about one shard's making and decoding, and their share of the cores.

We tried [two changes](code/wider_whole_lane.patch) against that: the other way takes over the last catch-ups when it is far ahead, and it opens up to four lanes meanwhile.
[The script](code/catch_up_links.py) has a like model, whose whole grids take 82 MB and whose syndromes 53. These are medians of four or five runs, with the whole grid's in brackets, which ran in turns with them.
The machine had two to three times as much work as cores, and its load differed between the columns. The nodes' own traffic shared the link, which counts against syndromes.

| Seconds, MB | As it is | Taking over | Four lanes | Both |
|---|---|---|---|---|
| Loopback | 2.6 (1.6), 76 | 2.2 (1.1), 82 | 2.4 (1.6), 79 | 1.6 (1.4), 82 |
| 1 Gbit/s | 2.3 (1.3), 76 | 2.4 (1.2), 80 | 2.3 (1.3), 77 | 1.2 (0.9), 81 |
| 300 Mbit/s | 3.1 (2.5), 73 | | 3.0 (2.5), 78 | 2.5 (2.4), 83 |
| 100 Mbit/s | 6.3 (7.2), 68 | | | 7.1 (7.1), 81 |

Each alone gained nothing. Together they close most of the gap, but only by fetching the whole grid on every link: four lanes take the bandwidth that the catch-ups would need to overtake them.
Fewer bytes are what the step is for, so we kept it as it is.

## What stands in the way

Decoding takes 20 to 50 ns a weight on a busy Xeon, against 9 for a whole grid. Eight cores keep up with 100 Mbit/s, but on a link of 1 Gbit/s the whole grid is ready sooner.
A pass over one plane of a tile takes 3 ns and is bound by memory, and a tile takes three to seven passes. Blocks that fit the cache, each with a check of its own, should halve that for 0.02 bits. We did not build them.

Eight real sites that were 9 versions behind a model of 52 million weights pulled at once from three nodes, of which one was killed meanwhile.
Each fetched 6.9 MB. A client of 0.9.0 with the same absence fetched 23.7 MB, and all had the same start.
