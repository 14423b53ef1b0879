# The integer products with AMX

Where the processor has AMX, a node sums rounded uploads twice as fast as with VNNI, to the same bytes.

## The problem

[The integer products](fewer-products.md) were 130 of the 267 CPU s that a national node needs until its sums end, with VNNI. That kernel was near its instructions' limit.

## The design

A tile multiplies 64 components at once, and the planner's runs have 16.

| Option | Verdict |
|---|---|
| Runs of 64 in the planner | Built first, at 2.1 times VNNI's rate. Other runs make other groups, so float64 could round the sum differently. The processor would also have to be known before planning |
| **The same runs, and zeros in the last step of each power** | Chosen, at 1.9 to 2.0 times. The bytes are the same by construction, so each product can fall back to VNNI by itself |

Linux lets a process use tiles only on request, which enlarges its signal frames. So only a process that multiplies asks, and a site's trainer never does.
A task packs 1,280 bytes for each component, against about 1,330 with VNNI, and at most 720 components of zeros. That is under 5 MB of the 9 that a task may take, so the memory plan is unchanged.

The products' tests pass under the address and undefined-behaviour sanitizers, and when the module is built by GCC 11 or Clang 12. GCC 10 builds it without AMX.

## Figures

Gop/s on one thread of a busy Xeon, for all that an accumulator does (`code/integer_rates.py 1 20 20 20`):

| AVX2 | VNNI | AMX |
|---|---|---|
| 132, 150, 138 | 252, 310, 291 | **509, 581, 590** |

The kernel itself ran at about 800. A bare loop of the same tile products gave 2,000 to 2,150 without loads, and 820 to 1,600 with them, mostly about 1,000, from either cache. So we did not block it further.

In a round, 1,000 sites sent three national matrices (4096, 2048 and 21504 by 5376) to three nodes, with TLS. These are the nodes' CPU seconds until the publish, with finishing, and with about 12 s that a tiny model takes too.
The machine's load was 30 to 95, and the same code varied by half.

| | OpenSSL | In all | Of that the sums' threads | The sockets' threads, in the uploads; in the downloads |
|---|---|---|---|---|
| `54fc1d94`, VNNI | 3.0 | 83, 77 | 32, 29 | 16.3, 16.0; 10.6, 7.7 |
| Today, VNNI | 3.0 | 73, 80 | 31, 33 | 12.7, 14.4; 10.6, 9.2 |
| AMX | 3.0 | **50** | 18 | 10.4; 8.6 |
| AMX | 3.5 | **37, 42, 56** | 16, 18, 22 | **1.9, 2.4, 3.0; 3.4, 3.6, 4.8** |

The goals were 240 CPU s with VNNI and 160 with AMX. With VNNI we see no gain on 267, so that one is missed. With AMX the ratio of 0.46 to 0.70 gives 125 to 190, so that one is likely and not shown.
We had no quiet machine with AMX. With it, decoding takes as long as the products, at 18% of the nodes' samples each. [That has little left to give](cost-of-a-record.md#what-failed).
