# A steady download was cut for being slow

**Found by:** a model-run test of what a node assumes of its libraries.

**How it showed:** `pull.tar` at 6 KB/s was cut after 576 KB.

**Cause:** Each step of 512 KiB had 60 s, and so had all that was unsent at a close.

**Fix:** Both timers are gone. [The kernel's](deaf-reader-never-dropped.md) was meant to run only while the caller takes nothing, and [was replaced too](kernel-cuts-a-slow-download.md).

**Test:** `test_a_caller_that_reads_nothing_is_dropped_and_a_slow_one_is_not` in `tests/wire/test_transport.py`.
