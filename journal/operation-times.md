# Which everyday operation was furthest from its floor

`benchmarks/operations.py` times each operation through the command, Python and plain HTTP, beside a floor for its
bytes. Everything here ran on three local nodes with TLS, sharing 8 cores with the client, on a machine whose load
average was 30 or more on 32 cores. Wall times are noisy there, so CPU time is given too. "Before" is the median of two
runs and "after" of three.

| Operation | Model | Wall s before | after | Client CPU s before | after |
|---|---|---|---|---|---|
| Audit, command | 135m | 10.8 | 4.0 | 63.1 | 4.5 |
| Audit, Python | 135m | 6.6 | 3.4 | 41.3 | 3.0 |
| Audit, command | wide | 9.3 | 6.2 | 24.2 | 6.7 |
| Audit, Python | wide | 7.2 | 6.6 | 19.8 | 5.0 |
| Export, Python | 135m | 1.9 | 1.9 | 10.1 | 2.1 |
| Export, Python | wide | 2.5 | 2.5 | 10.5 | 2.8 |
| Export, command | wide | 3.2 | 2.8 | 3.6 | 3.0 |

The CPU times before may hold up to about 1 s of the benchmark's own idle BLAS threads, which it now limits.
Run in turns against one cluster, the command's audit of a first round of the wide model took 8.0 s before and 4.6 s
after, and 18.4 and 4.8 s of CPU (medians of three).

## The audit was the worst

It fetched up to eight pieces of each matrix one after another, and then made a dozen dense float64 passes on the event
loop, so the link and the cores took turns. Now three groups of matrices are under way at once, each with one download,
and threads compare them a few rows at a time. A dense sum exists only once the stacked factors pass 512 columns. It is
still the plain definition in float64. The price is memory: 620 to 970 MiB at 4096 x 4096, where it was about 600.

Most of its CPU time was not work at all. The clue was export, which took 10 s of CPU from Python and 3 s as a command:
the command keeps BLAS to one thread, and Python callers had its idle threads spinning between small products. Audit and
export now hold BLAS to one thread while they run. That saved CPU, but in export no wall time.

## Holding a piece once

Next in the profile was joining a 134 MB residual's network buffers: 35% of the client's samples in both audit and
export, even with `numpy.concatenate` on a thread, which was my first try. The other way copies each buffer into one
anonymous map as it arrives. Commands on the wide model, in turns, medians of three, as wall and client CPU seconds:

| | Joined afterwards | Copied as it arrives |
|---|---|---|
| Audit | 7.3, 5.1 | 4.9, 5.1 |
| Export | 3.3, 5.7 | 2.9, 3.1 |
| First pull, which never joins | 1.4, 1.6 | 1.9, 2.8 |

A pull writes its buffers straight to a file, so the copy only costs it. Hence `download(whole=True)`, for those two.

## Small things cost more than bytes

These figures are from three local nodes that shared 4 cores with the client, at a load average of 7 to 27. The old and
the new code each had a cluster and were called from Python in turns. Times are the median and the worst of 7 or 9 runs.

| Operation on 135m | TLS | Wall s before | after | CPU s before | after |
|---|---|---|---|---|---|
| Create | no | 2.60 (3.35) | 1.55 (2.09) | 6.2 | 3.6 |
| Create | yes | 2.77 (3.14) | 1.85 (2.32) | 7.1 | 4.9 |
| Export | no | 1.12 (1.30) | 0.77 (0.85) | 2.1 | 1.5 |
| Export | yes | 1.35 (1.66) | 1.05 (1.39) | 2.6 | 2.2 |
| Audit | no | 2.31 (2.60) | 1.78 (2.03) | 5.1 | 4.1 |
| Audit | yes | 2.61 (3.52) | 2.26 (2.60) | 5.5 | 4.8 |

A profile of creation had no hot spot: hashing was 3% of the samples and BLAS another 3%. Each of the 277 chunks cost a
request, a ledger write to make the view current, and another to record it. Now a request takes up to 24 chunks or 8 MiB
and makes one write. An earlier guess, that listing all chunks anew for each request mattered, went with the requests.

In export and audit the client's largest cost was touching the fresh map of each piece. Pieces under 16 MiB now come from
the heap. A node also checks four copies at once, which took that part of an audit from 1.47 to 0.70 s. Two tries failed:

- Huge pages for large pieces, through `numpy.empty`. Filling 134 MB took 0.013 s at first and then 0.15 to 0.53 s, where
  a plain map always took about 0.11 s. The wide audit went from 4.7 to 5.6 s.
- Writing a pull's fixed chunks from memory instead of reading them back: 1.23 s before and 1.36 s after.

## What is left

- Each chunk of a new model is still a blob, with a file, two syncs and a request for its second copy. Packing the 157
  fixed chunks of the 135m model into a few blobs would halve their number, but changes what an origin means.
- The wide audit is still at least three times its floor. Reading every copy from disk, which must come first, took
  0.6 to 2.7 s of it.
- On a tiny model a command is nearly all start-up: 0.7 to 1.1 s, against 0.04 to 0.3 s for the same call from Python.
  Most is importing numpy and aiohttp. Calling `gc.freeze()` before the exit took imports and exit from 0.73 to 0.54 s of
  CPU (medians of 15).
- Push through HTTP is about as quick as from Python, and `pull.tar` about as quick as a first pull.
