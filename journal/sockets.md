# Sockets and TLS on native threads

## The problem

Four nodes of four cores behind 480 MB/s links took in a rush at 1.8 times its floor. A profile showed the event loop's
thread 82% busy while the process used under two of its four cores. A quarter of the loop's time was in libcrypto,
and most of the rest in system calls and copies.

## Options

| Option | Outcome |
|---|---|
| Another asyncio transport (aiofastnet) | Measured in [rush](rush.md): about a fifth less, and still on the loop. It needed half. |
| Kernel TLS | The kernel had none. |
| Python's `ssl` on threads | Not built. It lets go of the interpreter's lock for each record of 16 KiB. On 12 threads a hash of 23 µs took 33 µs of wall time for each, so handoffs alone would be about 2 s a GB. |
| A TLS proxy beside each node | Not built. The loop would keep its plain sockets, and every byte would cross the kernel twice more. |
| Mergers in processes of their own | Not built. It takes only two of the five passes of each byte off the loop. |
| **A native thread with epoll and OpenSSL, under an asyncio transport** | Shipped, as `wire/`. |

On one machine, 1,000 sites and 14 matrices of 4096 x 4096, round 2 of one run each:

| | Turnaround p99 | Times its floor | Acknowledgement p99 | CPU a node |
|---|---|---|---|---|
| uvloop's transports | 45.2 s | 1.44 | 22.3 s | 67 s |
| `wire/` | 39.2 s | 1.25 | 15.7 s | 86 s |

It costs CPU, for the handoffs between threads. Without TLS it gains nothing: the stand-in with 1,000 sites took 6.9 s
before and 7.2 s after. Plain connections use it all the same, so that there is one path and every test runs it.

The price is that a node needs OpenSSL's headers to install. We considered loading the library at run time, with
declarations of our own, and preferred the ordinary link. Sites do not need the module.

## What went wrong

- A review before first use found seven faults. The worst were a reply lost to our own reset, an aborted stream that
  TLS called complete, and a stream of key updates that held a thread for 1.8 s.
- The mend for the first had a fault of its own, which only haproxy's checks on real hosts reached. When a socket is
  reset, uvloop calls its reader once and then drops it. If data came before the reset, the socket was never closed,
  and the node could not stop. The tests had run on asyncio's own loop. Our first test for it passed on the broken code,
  because it sent no data before the reset.

## Trying to do without it

Coded uploads and the grid cut the bytes, and we expected that one loop could then carry a node's TLS. The rule was to keep
`wire/` only if a round is over 15% slower without it. It is.

Three nodes, each pinned to four cores, with TLS and no limit on links, on tmpfs. `--residual 1e-6` shrank the downloads to
about their new share; the formats were still 0.3.0's. The runs took turns on a 32-core machine with a load average of 30 to 75,
so trust the ratios between neighbours and not the seconds. Every round of each run is listed, with its turnaround p99.

| 150 sites, 112 matrices of 1024, 2.2 GB up and 2.6 GB down | Without | `wire/`, in the run beside it | Slower, by medians |
|---|---|---|---|
| aiofastnet, which calls OpenSSL directly and copies less | 13.4, 13.3, 14.0; 11.5, 13.0, 14.9 s | 10.6, 10.9, 11.9; 10.7, 8.2, 8.1 s | 25% |
| uvloop's own TLS | 14.6, 15.8, 17.0 s | 10.1, 14.0, 15.0 s | 12% |
| Two more processes a node for the TLS, over Unix sockets | 15.6, 14.2 s | 11.2, 12.0 s | 29% |

| 500 sites, 9 matrices of 4096, 2.4 GB up and 3.7 GB down | Turnaround p99 | Slower |
|---|---|---|
| `wire/` | 13.2, 14.9, 13.0, 14.2 s | |
| uvloop | 17.1, 19.1, 17.8, 16.0 s | 27% |
| aiofastnet | 18.1, 17.9, 17.5, 19.1 s | 31% |

- The 12% is from the one pair during which the machine's load doubled. Its acknowledgements took 9.7 s against 6.3 s, like the others'.
- A node's CPU time was the same within 10% with and without. The difference is that one thread has to spend it. With aiofastnet
  that thread was 30% in libcrypto, 28% in the interpreter, 20% in the kernel and 14% in libc, so no one cost could be cut to close the gap.
- The extra processes take the TLS off the loop and leave it the system calls and copies, and four cores then pay for two more
  passes of each byte. On aiofastnet our relay stalled some transfers for 30 s, for a cause that we did not find, so its figures are on uvloop.
- Larger reads were not tried. Both libraries read 256 KiB at a time, as a constant of theirs.
- On clinics' own links we expect no difference, and did not measure it. This is for the rush.

So it stays, and its faults were mended instead. A link has a closed state, in the native module itself: a read after a close, a
second read, or a call on another or a stopped pump raises an error, and a link lives for as long as its thread can reach it. The
connector uses aiohttp's socket factory and the loop's `create_connection`, where it overrode a private method. The wheel
needs no headers, and links to the system's OpenSSL, since a bundled copy would miss its updates. `make test-sanitized` runs all
native code under the address and undefined-behaviour sanitizers. Nothing checks it for data races.

## Again, on 0.5.0's formats and a quiet machine

The rule was the same, and `wire/` stays: **the lossless rush took 19% longer without it**, by the medians of six rounds. The ranges overlap, so
the margin over 15% is not sure. The downloads, which are nearly all TLS, took twice as long, and their ranges hardly touch.

The other side was uvloop's `create_server` and aiohttp's own connector. Five nodes had four cores each of a VM of 32 AMD EPYC vCPUs, and the load had the rest.
A round moved 8.3 GB up and 7.1 to 9.6 GB down. That is over half of a full-size node's bytes, in uploads of 8 MB. Three runs of two rounds took turns.

    python journal/code/pinned.py --nodes 5 --tls --sites 1000 --matrices 20 --width 4096 --pulls 0 --full-checks 1 --processes 12 --seed 1

| Seconds | `wire/` | Median | Without | Median |
|---|---|---|---|---|
| Turnaround p99 | 56.2, 51.8; 42.6, 31.1; 34.1, 45.0 | 43.8 | 49.6, 56.4; 47.8, 54.3; 55.1, 43.3 | 52.0 |
| Acknowledgement p99 | 35.0, 39.2; 20.1, 23.5; 16.6, 28.0 | 25.8 | 34.5, 39.5; 34.6, 37.3; 35.1, 34.5 | 34.9 |
| Publish to 99% held | 5.4, 3.5; 3.2, 2.6; 3.6, 3.0 | 3.3 | 5.3, 7.7; 6.7, 6.3; 6.4, 5.7 | 6.3 |
| CPU a node | 168, 140; 123, 90; 101, 132 | 127 | 121, 130; 112, 132; 130, 95 | 126 |
| The stand-in, round 1, without TLS | 19.0; 18.5; 20.5 | 19.0 | 22.8; 20.1; 20.2 | 20.2 |

In `wire/`'s first run the VM's cores waited 86 s for their host, against under 8 s in every other. It is counted all the same.

## At the national target

The rule was to drop `wire/` if it gains under 5% there. It stays: **it saves no CPU time, but one loop cannot send a node's 480 MB/s with time to spare.**

One real TLS node served [paced sites](code/paced_sites.py), with `wire/` and [with uvloop's own TLS](code/plain_uvloop.patch). Three runs of each took turns on a shared Xeon, at loads of 50 to 110.

| | With | MB/s | CPU s a GB | Of that, on the loop |
|---|---|---|---|---|
| 160 downloads that want 480 MB/s together | `wire/` | 455, 448, 459 | 1.62, 1.66, 1.74 | 0.38, 0.36, 0.38 |
| | uvloop | 380, 361, 345 | 1.40, 1.60, 1.71 | 1.37, 1.57, 1.67 |
| 52 uploads of 2.4 MB/s, hashed and dropped | `wire/` | 121, 120, 121 | 2.33, 2.57, 2.50 | 1.07, 1.19, 1.12 |
| | uvloop | 119, 119, 119 | 2.45, 2.49, 2.84 | 2.35, 2.40, 2.74 |
| 8 downloads at any speed | `wire/` | 1,383, 1,231, 2,150 | 1.05, 1.15, 1.15 | 0.22, 0.25, 0.22 |
| | uvloop | 889, 705, 785 | 1.07, 1.21, 1.19 | 1.06, 1.20, 1.18 |

At 480 MB/s a node spends 0.8 of its four cores either way. With uvloop that is three quarters of the loop, against under a fifth, and here it sent a fifth less. The nodes' egress is the floor of the national download.
Part of that gap is the loop's wait for a core on this machine, and we did not run the national round itself without `wire/`.

## Memory

In a pilot, 27% of a node's CPU went to clearing fresh pages, and buffers were mapped and unmapped under the
interpreter's lock. Each of some 100 threads also had a heap of its own. One heap that keeps its pages (`node/tuning.py`),
together with holding early reads back until the downloads end, took the pilot from 1.35 s to about 1.05 s, and its
peak memory from 2.0 to 1.3 GB.

What is left of the pilot is handoffs. Making a head takes 19 ms alone, of which 2 ms hold the lock, but 41 ms when eight
threads do it: each of its many small array calls may have to sleep and be woken.

So at most 8 matrices are finished at once. We expected that to start the disk sooner, but the gain is within the noise.
Three runs in turns on a second machine, each the median of five rounds:

| Pilot, turnaround p99 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 8 at once (shipped) | 0.91 s | 0.75 s | 0.87 s |
| As many as there are cores (24) | 0.82 s | 0.85 s | 0.87 s |
| The baseline, plus what our syncs need | 0.83 s | 0.86 s | 0.76 s |

One socket thread a node in place of four made no clear difference to the stand-in either: 6.9 s against 7.2 s.
