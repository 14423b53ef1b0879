# How a pull gets a version onto a site's disk

This describes release 0.3.0, and its code runs on that release. [The grid](grid.md) and [a site's state](site-state.md) say what changed since.

At full size a new version is under 600 MB on the wire, but the site must read 7.5 GB of shared base, write it back
patched, and write 7.5 GB more with the tail folded in. The target is 20 s on 4 cores in 2 GB.

All figures are from `benchmarks/pull.py`: matrices of 4096 x 4096 in bfloat16, rank 16, the whole command from start-up
to exit, pinned to 4 cores of an AMD EPYC virtual machine with ext4.

## At full size

`python benchmarks/pull.py --matrices 224 --cores 4`, three times on an otherwise idle machine:

| Pull | Runs | Downloaded | Median | Worst | Peak memory |
|---|---|---|---|---|---|
| The first | 3 | 7,670 MB | 11.4 s | 11.9 s | 526 MiB |
| One new version | 9 | 579 MB | 13.1 s | 18.7 s | 445 MiB |

In each run one of the three versions took 17 to 19 s and the others 11 to 13 s, for about the same CPU time (36 to 43 s).
So the slow ones waited, probably for the disk; I did not confirm that.

The figures below were taken while other work kept the machine's load at 35 to 150 on 32 cores. Those whole pulls ran at
raised priority and are still noisy.

## Where the time went

I expected decoding to dominate. It was the page cache. For one 32 MB matrix:

| Step | CPU ms |
|---|---|
| Apply the patch | 72 |
| Fold 48 components | 51 |
| Hash | 6 |
| Decode the head | 5 |
| Read from the page cache into a new array | 19 to 27 |
| Write to a new file | 47 to 84 |
| Write over an existing, cached file | 7 |
| Write with `O_DIRECT` | 1 |

## Ways of writing

One new version, in seconds: the median and the worst of three. Each 56-matrix entry is a separate run. The losers run
from `journal/code/pull_writes.py`.

| Shared base | Folded base | 28 matrices | 56 matrices |
|---|---|---|---|
| New file for each matrix | Synced at the end | 4.3, 4.8 | 9.9, 11.2 |
| Overwritten | Synced at the end | 3.5, 3.5 | |
| **Overwritten** | **Synced while it is written** | 2.1, 2.2 | 6.6, 7.3; 5.3, 7.3; 4.6, 7.7 |
| Overwritten | Synced while written, then dropped from the cache | 2.9, 2.9 | 5.7, 7.0; 5.0, 5.2; 5.0, 6.4 |

Peak memory for a new version was 330 to 370 MiB at both sizes.

- Overwriting is safe because no trainer ever maps the shared base, and each piece is named by its hash and checked
  when used. A kill spoils at most one matrix a thread, which is then fetched whole. For the same reason pieces are
  never synced.
- The folded base is synced before the link switches, since a trainer reads it with no check. It is always a new file.
- Dropping the cache evens out the worst runs but has no clear lead in the median, and the trainer would then read from
  disk what was just in memory. So the pages stay.
- `O_DIRECT` was not built. Tensors in a safetensors file are not aligned to blocks, so it would mix direct and cached
  writes in one file.
- Telling malloc to keep its large buffers, on top of the last row, gave 4.8 and 4.3 s at 56 matrices. Reusing buffers
  in the patch and the fold is the next thing to try.

## Downloading

Pieces go to disk as they arrive, and threads pick each matrix up from there. That one choice gives the overlap,
the bound on memory and the resume after a kill, with no journal of progress to keep right.

Four lanes fetch ranges of about 4 MB (since changed: see `clinic-link.md`). With the server pacing at 100 Mbit/s and delaying each answer by 50 ms, whole
commands averaged 91 to 95 Mbit/s on 386 MB, and 81 to 84 on 145 MB, where about 2.5 s of start-up and last matrices
weigh more. That pacing shows gaps between requests but not TCP's own behaviour. Unpaced, one core downloads and hashes
750 to 900 MB/s. Reading aiohttp's buffers without joining them made no difference above the noise.

The usual hedge, asking a second node for the same bytes, would take half of a clinic's link just when it is finishing.
Instead a request that is four times slower than the link has been, while other lanes are idle, is cut and goes on from
its last byte at another node.

## Telling a paused node from a busy one

A node may rightly hold an upload for 20 s, and a 470 MB upload may take minutes, so no fixed timeout is both quick and
safe. After 2.5 s of silence the client asks the same node for `/live` on a second connection, and leaves if that
takes as long again. A long poll is simply short, 8 s, since thousands of waiting sites would otherwise each need a
second connection. A 29 MB upload through a relay paced at 4 Mbit/s, with a patience of 1 s, took 64 s and sent no byte
twice.
