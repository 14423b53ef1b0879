# A disk that was only slow had its sound copies set aside

**Found by:** a model-run test of the core, half an hour after the fix of [a file that hangs](file-that-hangs.md), which caused it. No release had it.

**How it showed:** Nodes with 8 threads read the last version from a disk that served 3 MiB/s. One node called 8 reads hung and set 7 copies aside, and
its round took 130 s instead of 54 s. With three nodes it was 654 s instead of 241 s, and `status` said meanwhile that no node held some pieces.

**Cause:** Each read was allowed 1 MiB/s, as if it had the disk to itself. Each false verdict then added threads, which slowed the other reads further.

**Fix:** Three rules, in `flow/hangs.py` and `store/hanging.py`:

- A read is made in steps of 2 MiB, and each is watched by itself. Without that, the next rule would give large reads hours.
- A step has 10 s, and the time in which a disk of 1 MiB/s serves every read under way, each counted as the largest.
- Whenever a read ends that two looks had seen, the others' time starts again. This covers what the node cannot count: the kernel's reading ahead,
  writes, and other programs. Quick reads excuse nothing.

A caller is now also freed if its file was replaced before it was found hung. It used to wait for good, which could stop the scrub.

**Test:** The last four tests of `tests/store/test_hanging.py`, and `test_a_caller_is_freed_though_its_file_was_replaced_before_it_was_found_hung`.
On the real slow disk, that one node's round takes 55 s and the three nodes' 203 s. No read is called hung, even at 1.1 MiB/s.

**Cost:** A read of more than 2 MiB is copied once more, and takes twice its memory for that moment. With 8 threads in hung reads of 2 MiB, the verdict takes 26 s.
On a disk that is slow as well, a hung file is found only once no slow read has ended for that long, at the latest when it has taken every thread.
A disk that ends no read at all within the limit is still taken for hung.
