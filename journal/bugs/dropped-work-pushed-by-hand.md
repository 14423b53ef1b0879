# A checkpoint with dropped late work counted when it was pushed by hand

Superseded by [A site declares a withdrawal](../withdrawal.md).

**Found by:** the fix for [its sibling](dropped-work-returns-by-a-checkpoint.md).

**How it showed:** A `Learner` dropped its late work, since the site had fewer examples. `push` sent a checkpoint with that work as verified, and `pull --carry` carried one.

**Cause:** Only a `Learner` read the note of the drop. The note also missed the late round's own checkpoints after a restart, since they are of an earlier version.

**Fix:** The note names the trainings of every version that can still be carried. Each push from the folder reads it, even with `--assume-start`, and so do `check` and `pull --carry`.

**Test:** `test_no_command_sends_a_checkpoint_with_late_work_that_was_dropped` in `tests/train/test_unsent.py`.

**Cost:** Every training that the folder saw before the drop is refused, since any may have had the withdrawn records. curl and another folder do not have the note, so `test_nor_is_it_sent_from_elsewhere` is expected to fail.
