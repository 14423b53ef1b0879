# `evaluate --follow` ended on a score whose connection was cut

**Found by:** a model-run test of `evaluate --follow` beside faults and the admin's commands.

**How it showed:** A held version was withdrawn while it was scored, and the first attempts to send the score were cut. The command exited with "it may have taken effect".

**Cause:** A refusal that follows a lost answer is raised as a doubt, and the command handled only plain refusals.

**Fix:** A score is safe to repeat, so it is sent again, and the plain answer decides. Passing over the doubt would hide a takeover or a revoked token. `train` already went on in this case.

**Test:** `test_a_refusal_after_a_cut_score_does_not_end_it` in `tests/train/test_follow.py`.

**Cost:** One more request.
