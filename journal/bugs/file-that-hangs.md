# One file that hung on reads was not noticed

**Found by:** a model's reading of the fix of [a disk that hangs on reads](disk-that-hangs-on-reads.md), and then shown in the simulator.

**How it showed:** One node of three had version 0's files hang. It stayed `up` and passed `/ready`. Every round then took 3 to 14 s more, or a
site's turn 30 to 50 s more, for good. With another node down, pushes and rounds stopped.

**Cause:** The trial of the disk reads only its own file. Each read of the hung one kept one of the node's few threads, until none was left for uploads.
The scrub stopped at it too.

**Fix:** A first fix only had the node step aside after 60 s, which a node that the quorum needs cannot do. Now each read of a stored file is watched. One that
outlasts 10 s, and [the time that a slow disk would need](slow-disk-taken-for-hung.md), marks its file as hung:

- Whoever waits for that file gets an error, and later reads of it fail at once. From there it is a copy that cannot be read: others are read in its place,
  and the repair renames a new one over it. A last copy is kept, and counts again when the read returns.
- The pools are replaced, and work that had not begun moves to the new ones. While 64 reads hang, no more are begun, and the node still stores.
- The node still steps aside after 60 s, unless a file hangs on every other node too: a balancer would then find none.
- A node that has stopped waits 5 s for its threads, and then ends without them.

A model-run test of the core had also seen such a file stall another node's drain, and keep its own node from ending on SIGTERM.

Looks are counted, and not seconds, so that a paused node finds no file hung.

Not taken: one reader of a file at a time, which would slow sound nodes and still lose a thread to each file. Nor a semaphore before a large pool, which
puts a turn of the loop between any two calls.

**Test:** `tests/store/test_hanging.py`, and `test_rounds_go_on_past_a_file_that_hangs_on_a_node_that_the_quorum_needs` with its neighbours in
`tests/simulation/test_disks.py`. On three real nodes, with one dead and all 14 files of version 0 hung on another, the first round took 55 s and the
next five 1 s each. All 14 were replaced, and the audit passed.

**Cost:** Each batch of hung files holds work up for 10 s or more, once. One that is first read in a worker process takes 30 s more, and that worker is lost until a restart.
A sound read that is slower than the limit is repeated, and its copy may be set aside until it has been read in full. One hung file takes its whole node out of service if the others can do without it.
Where the rename over a hung file hangs too, that copy is not replaced.
