# Two nodes with room never found each other

**Found by:** a model-run test of the store.

**How it showed.** Eight nodes of one zone were full, and two were added in another. No upload was accepted.

**Cause.** A copy tries at most eight nodes, and tried the other zone's first, full or not.

**Fix.** Nodes without room come last, and a node with no room at all says so before it is asked. After three failures
in one zone, any other zone's nodes come first.

**Test.** `tests/simulation/test_disks.py`: `test_two_nodes_with_room_find_each_other_among_many_full_ones`;
`tests/rounds/test_placement.py`: `test_a_zone_in_which_several_nodes_have_failed_does_not_use_up_the_tries`.

**Cost.** None.
