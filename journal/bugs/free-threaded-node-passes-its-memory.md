# A node on a free-threaded Python went past its memory

**Found by:** a model's reading of the journal, where such a node took 250 MB more than another.

**How it showed:** On Python 3.14t, a node with `memory_bytes` of 650 MB reached 822 and 862 MB in three rounds of 12 matrices of 2560 x 2560. On 3.11 it kept to them.
In a container it would have been killed.

**Cause:** Freed memory came back late. Most of it was what only a collection frees. We take that to be arrays that one thread made and another dropped, which wait until
their maker runs, but did not tell them from cycles. Also, that Python keeps its objects in mimalloc's heap, which cannot use what the node keeps free in glibc's.

**Fix:** On such a Python, both heaps give freed memory back at once. A thread collects whenever the process has grown by 16 MiB, for at most a tenth of the time.

| Tried, on a busy machine | Peak, MB |
|---|---|
| Nothing | 822, 862 |
| Both heaps give memory back | 731 |
| That, and a collection four times a second. With a large ledger this would stop the node for too long | 504 |
| Only glibc's heap, and collections on growth | 593, 623 |
| **Both heaps, and collections on growth** | 561, 598 |

A fixed reserve in the plan was the first guess. But the excess follows the matrices: 150 MB for 1024 x 1024, 300 for 2560 x 2560 and 540 for 4096 x 4096. It would also have refused models that ran before.

**Test:** `tests/ops/test_free_threading.py`. Its real node runs only on a free-threaded Python.

**Cost:** Those rounds took 15.6 and 15.9 s in place of 13.2 and 13.6, under a load that varied. The rate of intake was not measured again. Other Pythons are not affected.
