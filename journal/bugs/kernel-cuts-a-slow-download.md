# The kernel's timer cut a download that was still moving

**Found by:** a model-run repeat of the script for [the earlier bug](slow-download-is-cut.md).

**How it showed:** A download at 6 KB/s through a window of 16 KiB was reset after about 60 s. On Linux 7.3 that very case passed in 7 runs of 7, so its own cause is inferred.
A reader whose buffer shrinks after it has connected shows the same reset there. At 500 B/s, `ss` showed 8 KB acknowledged within 10 s of the reset.

**Cause:** We took `TCP_USER_TIMEOUT` for a limit on time without progress. It runs until the oldest packet is acknowledged whole. A reader that is short of memory drops a large packet,
and then takes it in small parts, none of which restarts the timer.

**Fix:** Every 15 s a node reads how many bytes each caller has acknowledged. It resets one at the fourth look in a row that finds bytes waiting, none taken, and the caller's window unchanged.
Our first try left out the window. In a grid of 24 kinds of reader, it cut one kind that the kernel's timer had not.

**Test:** `test_nor_is_one_that_takes_each_packet_in_many_parts_or_one_that_nothing_waits_for` in `tests/wire/test_transport.py`.

**Cost:** A stalled caller is dropped after 60 to 75 s, not 60. Each connection has a timer.

**What no node can see:** A program that reads slowly from its own machine's full buffer sends nothing until much of that is free. With Linux's default buffer on loopback, that took over 60 s at 1 KB/s, and not at 3 KB/s.
Such a reader is just like one that has stopped. A slow link is not, since each packet is acknowledged as it arrives.
