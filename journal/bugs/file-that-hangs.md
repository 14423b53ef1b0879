# One file that hung on reads was not noticed

**Found by:** a model's reading of the fix of [a disk that hangs on reads](disk-that-hangs-on-reads.md), and then shown in the simulator.

**How it showed:** One node of three had version 0's files hang. It stayed `up` and passed `/ready`. Every round then took 3 to 14 s more, or a
site's turn 30 to 50 s more, for good. With another node down, pushes and rounds stopped.

**Cause:** The trial of the disk reads only its own file. Each read of the hung one kept one of the node's few threads, until none was left for uploads.
The scrub stopped at it too.

**Fix:** The node sees how long each call on those threads, and each step of a check, has been under way. After 60 s it steps aside and logs it, until
the call returns. A read that is only that slow does no harm by this, since nothing is given up.

**Still open:** A node that the quorum needs cannot step aside, and its threads run out as before. To fail the read after a time limit would not give the
thread back, and a round takes them all before any limit is over. It would take a pool that replaces stuck threads and worker processes. That is an expected failure.

**Test:** `test_so_does_one_on_whose_sound_disk_a_file_hangs` in `tests/simulation/test_disks.py`.

**Cost:** One hung file takes its whole node out of service, though its other copies still count.
