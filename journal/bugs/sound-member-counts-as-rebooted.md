# A sound member counts as rebooted, and waits for a dead one

**Found by** a model-run test of [the note's times](log-put-back-past-its-note.md), on real processes. In both cases one member of three was away, and the rounds stopped.

| How it showed | Cause |
|---|---|
| A member's process was killed just as etcd opened its log. 0.10.1 resumes. | The opening changes the file's time and not its end. Until the supervisor's next look, that is what a log that was put back looks like. |
| The clocks of the two members with a quorum were set forward together, while the third was silent. It is a race, lost at the first and the eighth step of two runs. | Each freezes its etcd until its call to the silent member times out, and gives the other, which is frozen too, no longer to answer. |

**Fix:** The note records whether the log has grown since etcd's start, and a change that leaves its end counts only after that. To drop that rule altogether was tried, and failed the test of a log that is put back to its note. A member's etcd runs on while it asks the others.

**Tests:** `tests/ledger/test_early_kill.py`, and `test_nor_if_both_its_clocks_are_set_while_the_third_is_silent` in `tests/ledger/test_rejoin.py`.

**Cost:** A member that resumes from a snapshot runs for up to 0.5 s longer.
