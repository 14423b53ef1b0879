# A node that stopped cleanly left its last writes out of its note

**Found by:** a model-run check of the clients' record.

**How it showed:** After `down` under load and the loss of the SQLite file, `recover` refused, since no candidate had the last writes that a
node saw.

**Cause:** A node gives a receipt before its watch shows the write, and it stopped that watch together with its other work.

**Fix:** The watch now runs on until it shows the node's last write.

**Test:** `test_a_node_that_stops_notes_its_last_receipt_though_its_watch_lags` in `tests/recovery/test_one_machine.py`.

**Cost:** A node whose watch hangs takes up to 3 s longer to stop.

**The fix was taken back, so this is open,** and its test is expected to fail. With the fix (in f34f7ad7), the simulated `test_time_in_line_uses_up_no_patience` failed: a site gave up
after 56 s. That test kills its node, so the new stop never ran, and it failed without the wait too. The new order of tasks probably exposes a separate fault in how a site counts its time in line. We did not trace that.
