# Clocks ordered the last snapshot, and a node's runs

- **Found by** a model-run test that recorded clients' requests, by reading.
- **How it showed.** A snapshot that a slow clock had stamped was taken for a late note, so the cluster would not have missed it. And a node whose clock went back had an earlier `joined_at` than in its last run. If the ledger was rolled back to that run, a word that a client relayed from the later one was ignored.
- **Cause.** Both compared times.
- **Fix.** A backup says which snapshot was the last when it looked, and its note replaces that one whatever the times. Clocks decide only between two backups that overlap, or for a client of 0.7.0. A node's `joined_at` is always above its last one.
- **Cost.** After one run with a clock far ahead, a node that starts on an empty disk and a rolled-back ledger may be stopped by its own earlier word. That ledger does lack facts.
- **Tests.** `test_the_cluster_notes_a_snapshot_that_a_slow_clock_has_stamped` in `tests/ops/test_later_facts.py`, and `tests/rounds/test_last_snapshot.py`, which tests the order of runs alone.
