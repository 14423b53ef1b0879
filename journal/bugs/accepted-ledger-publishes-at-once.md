Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# An accepted ledger published by itself at once, which erased the true version

**Found by:** a model-run test of the operator's tools.

**How it showed:** Rounds closed by time, and the copy was from the middle of one. Within 3 s of `--accept-ledger` that round had closed without the site that came last, and the nodes had deleted the version that they had by that number.
There was no time to try the right copy, or for that site to push again.

**Cause:** The round kept the copy's time of opening, and was long overdue.

**Fix:** The acceptance gives an open round its whole time again, as a restore does. A round that the copy has as closed is still merged at once, from the same uploads.
At first a node did this only if its note had reached the copy's version. A model-run test of backups let a node accept first that had been down for longer, and the round closed at once. Now any node does it.

**Test:** `test_the_open_round_of_a_copy_gets_its_whole_time_again` in `tests/rounds/test_resuming.py`.

**Cost:** That round can close up to one `round_every` later.
