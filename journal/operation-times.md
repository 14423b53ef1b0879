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

## Backups, reviewing and TLS

The sections above are of earlier releases. These runs had TLS and a quiet machine of 32 cores. A cell is the command, Python, and HTTP where
there is such a way, in the second of two runs. A third ran past the time that we had allowed it. The floor is that of the bytes alone.

| Seconds | tiny | 135m | Floor | wide | Floor |
|---|---|---|---|---|---|
| Status | 0.34, 0.02 | 0.35, 0.02 | | 0.36, 0.02 | |
| Create | 0.64, 0.14 | 2.25, 1.69 | 0.32 | 1.02, 0.48 | 0.15 |
| First pull | 0.69, 0.14, 0.05 | 2.15, 1.62, 0.95 | 0.32 | 1.22, 0.61, 0.91 | 0.14 |
| New version | 0.63, 0.11 | 1.32, 0.73 | 0.15 | 0.93, 0.34 | 0.08 |
| Push | 0.61, 0.06, 0.07 | 0.91, 0.20, 0.15 | 0.02 | 0.66, 0.07, 0.08 | 0.00 |
| Report | 0.39, 0.01, 0.03 | 0.39, 0.01, 0.03 | | 0.36, 0.01, 0.02 | |
| Close, until held | 0.47, 0.07, 0.10 | 1.11, 0.84, 0.89 | | 1.56, 0.98, 1.07 | |
| Exclude, without the new merge | 0.41, 0.02, 0.03 | 0.38, 0.03, 0.03 | | 0.40, 0.01, 0.03 | |
| Approve | 0.44, 0.02, 0.04 | 0.43, 0.02, 0.04 | | 0.35, 0.01, 0.02 | |
| Roll back | 0.49, 0.11, 0.13 | 1.92, 2.16, 2.16 | | 1.21, 0.83, 0.90 | |
| Export | 0.55, 0.07 | 1.67, 1.16 | 0.57 | 2.27, 1.88 | 0.71 |
| Export `--lora 32` | 0.56, 0.05 | 2.36, 1.31 | 0.25 | 2.44, 1.96 | 0.56 |
| Audit | 0.63, 0.10 | 2.85, 2.04 | 0.43 | 3.33, 2.90 | 0.86 |
| Backup | 0.65, 0.19 | 2.93, 2.15 | 0.65 | 2.51, 1.57 | 0.74 |
| Backup with nothing new | 0.53, 0.06 | 1.18, 0.43 | | 0.67, 0.11 | |
| Check a backup | 0.51, 0.02 | 1.17, 0.45 | | 0.58, 0.09 | |
| Restore | 0.84, 0.31 | 5.63, 5.15 | 0.65 | 2.48, 1.94 | 0.74 |

The worst gap was the restore of 135m. Its backup has hundreds of small blobs, each with a request, three copies and ledger writes, and a profile of the nodes has no hot spot.
The worst for a small step was the command's start-up: one warning's text made every admin's command load numpy. Both changes, on 135m, in turns:

| Seconds | Before | After |
|---|---|---|
| Blobs up to 2 MiB go sixteen at a time, not four: restore from Python | 6.37, 6.94, 6.19 | 4.83, 5.15 |
| The same: backup | 2.67, 2.70, 2.55 | 2.31, 2.15 |
| No numpy: `round report` as a command | 0.65, 0.49, 0.43 | 0.37, 0.39 |

**A restore is still eight times its floor.** What is left is to store a run of small blobs with one request and one ledger write, as creation does.
Importing aiohttp is half of the start-up that remains.
