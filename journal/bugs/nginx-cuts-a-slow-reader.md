# The shipped nginx cut slow readers

**Found by:** a model-run test of slow transfers behind the supplied proxies.

**How it showed:** Programs that read a file from the region's cache at 1, 6 and 16 KB/s for 100 s all lost it after about 3.9 MB. At 64 KB/s it arrived whole.

**Cause:** nginx allows 60 s between two of its writes. Linux wakes it only when a third of the socket's buffer is free, and that buffer had grown to megabytes.

**Fix:** Both servers of `nginx-cache.conf` set `send_timeout 1h`, like their other timeouts and haproxy's. Files from the cache then arrived whole at every rate from 1 KB/s.

**Test:** `test_the_send_timeout_of_nginx_cuts_no_slow_reader` in `tests/ops/test_slow_readers.py`.

**Cost:** A caller that has stopped reading keeps its connection to nginx for an hour. Nodes drop theirs as before.

**Still open:** `pull.tar` is not cached, so nginx reads it from the node only as its own buffers empty. To the node, that is a caller which takes nothing for minutes, and it drops it after 60 to 75 s.
The second test of that file shows it. These are single runs of 100 s, with an archive of 50 MB:

| What is slow, and the setting | Cut at, KB/s | Whole at, KB/s |
|---|---|---|
| The link, shaped with `tc`, with and without nginx | None | 1, 3, 6, 16, 64 |
| The program, [without nginx](kernel-cuts-a-slow-download.md) | 1 | 3, 6, 16, 64 |
| The program, behind nginx as shipped | 1, 3, 6 | 16, 64 |
| Tried: `sndbuf=64k` | 1, 3 | 6, 16, 64 |
| Tried: `proxy_buffering on`, with a file of 8 MB at most | All | None |

The small buffer would also hold every site to 128 KiB a round trip. A file as large as the archive would let a revoked site read it to the end.
A longer patience at the node would let stalled callers hold the memory for archives for that long.
