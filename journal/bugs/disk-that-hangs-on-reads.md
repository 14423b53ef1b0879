# A disk that hung only on reads kept its node in service

**Found by:** a model's reading of the code, in a test of the core under load.

**How it showed:** The node stayed `up` and passed `/ready`, while every pull and merge that needed its copies waited.

**Cause:** The trial of the disk only wrote.

**Fix:** The trial also reads its byte back, past the page cache. A read's error does not fail the disk, since each copy's own check judges that.
[A single file that hangs](file-that-hangs.md) is noticed later, since one read can be of a gigabyte.

**Test:** `test_a_node_whose_disk_hangs_steps_aside_before_a_site_gives_up` in `tests/simulation/test_disks.py`, and
`test_the_trial_of_a_disk_reads_from_it_and_does_not_fail_of_a_read_error` in `tests/store/test_folder.py`. A drain beside such a disk now ends, or says that it
needs another node: `test_a_drain_ends_beside_a_disk_that_hangs_on_reads` in `tests/simulation/test_held_up.py`, and the test after it.

**Cost:** One read of a block every 2 s.
