# A carried extra took back the other sites' training

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** On a classifier, a site missed a round, ran `pull --carry` and pushed. The upload was verified. As the only one of its
round, it undid 100% of what the missed round had taught the output head.

**Cause:** The carry worked out an extra's old and new start for itself, as the shared base alone. But an extra has a head too, which holds
nearly all of its change. So the carried value lacked the new head less the old. The earlier tests compared the merge with the pushed
folder, which was already wrong.

**Fix:** Both starts come from `Unfolded.folded`, as the pull's and the push's do. `train` and a `Learner` take theirs from the loaded
model, and were right.

**Test:** `test_carried_extras_change_by_the_late_work_alone` in `tests/train/test_extras.py` compares the round's change with the late work
itself.
