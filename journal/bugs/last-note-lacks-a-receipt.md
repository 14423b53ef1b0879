# A node that stopped cleanly left its last writes out of its note

**Found by:** a model-run check of the clients' record.

**How it showed:** After `down` under load and the loss of the SQLite file, `recover` refused, since no candidate had the last writes that a
node saw.

**Cause:** A node gives a receipt before its watch shows the write, and it stopped that watch together with its other work.

**Fix:** The watch now runs on until it shows the node's last write.

**Test:** `test_a_node_that_stops_notes_its_last_receipt_though_its_watch_lags` in `tests/recovery/test_one_machine.py`.

**Cost:** A node whose watch hangs takes up to 3 s longer to stop.

We took the fix back once, since a simulated test failed with it. That was [a fault of the client](queue-uses-up-patience.md), which the new order of tasks had exposed.

`test_a_recovery_that_is_killed_is_run_again[before_replacing_file]` had once failed as `undecided`, and its output was not kept. With a watch that lags by 0.4 s, it failed so in 6 of 10 runs without the fix, and in none of 10 with it.
