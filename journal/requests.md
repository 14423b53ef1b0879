# What a request costs, and a collapse under small uploads

All figures are from one 32-core machine with a load average of 50 to 100, one run each. They guided the work, and are not for quoting.

## One request

A node's CPU for each of 5,000 requests, in microseconds, on a model of 224 small matrices:

| Request | Before | After |
|---|---|---|
| A probe of `/live` | 340 | 230 |
| A poll of `/latest` | 640 | 510 |
| 400 kB of a file, over 29 pieces | 2,150 | 630 |

The probe's path did not change, so a third is noise, and only the range's gain is sure. Each range request had built the address of every
matrix's piece, so a download cost the square of the matrices. That table is now kept, and small pieces share a write. The rest of the
profile is flat, and mostly aiohttp's.

We had guessed that polls and probes were why ten times the sites took twelve times as long. They are most of the requests, but
an upload of 28 tiny records costs 30 to 50 ms, which is a hundred of them. A client that has waited over 7.5 s now probes less often; we
could not measure that gain.

## The collapse

    exactmerge bench --preset stand-in --width 128 --nodes 4 --ledger etcd --rounds 1 --sites 5000

| State | 500 sites | 5,000 sites |
|---|---|---|
| Uploads are checked on the 48 disk threads | | not done after 10 minutes |
| On a thread a core, which is 32 here | 6.5 s | not done after 150 s |
| On 2 threads, and an upload counts as at least 1 MiB (an experiment) | 4.3 s | all uploaded, and the merge stuck at 120 s |
| A thread a core, the 1 MiB, a window that narrows when the loop lags, and a failed batch read in turn (shipped) | 6.1 s | 66.8 s |

There were two causes. A window in bytes let in 1,250 tiny uploads a node, and the threads that checked them in Python left the
event loop so little of the interpreter that probes and heartbeats timed out. Then a merger whose batches of slices failed asked for
every slice by itself, all at once: up to 1,280 requests on new connections, of which one failure cancelled the rest. The last
row's changes were not measured apart. Two checking threads took 3.6 s of CPU a node where 32 took 5.2 to 6.4 s, so a large machine that
serves small uploads would gain from fewer.
