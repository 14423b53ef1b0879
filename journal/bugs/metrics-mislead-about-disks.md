# The gauge of free room did not warn of refused uploads

**Found by:** a model-run test of the store.

**How it showed.** Uploads were turned away while `disk_free_bytes` was 45 times a round's uploads. With the data folder
gone, `/metrics` answered 503.

**Cause.** The gauge included the room that is kept for the next version, and asking a missing folder for its room
raised.

**Fix.** The gauge, and the trial that `check` makes, go by the rule that admits uploads. A disk that cannot say has no
room.

**Test.** `tests/simulation/test_disks.py`: `test_the_gauge_of_free_room_leaves_out_what_is_kept_for_the_next_version`;
`tests/store/test_folder.py`: `test_a_disk_that_has_gone_has_no_room_and_raises_nothing`.

**Cost.** None.
