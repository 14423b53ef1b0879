# A Learner and `evaluate` filed two kinds of loss under one name

**Found by:** a model-run test of the clients.

**How it showed:** The admin had set `completions_only`. A site scored versions with a Learner's `held_out` file, and answered one request with `evaluate` on the same file. That version's loss was of another kind, so `--best loss` named it, though a later one was better by both kinds.

**Cause:** The Learner cut its file once, at 512 tokens and with the prompts in the loss, and never read the admin's settings.

**Fix:** Each score takes `length` and `completions_only` from the function that `evaluate` uses. If the file has no loss under them, the Learner warns, files no loss and trains on.

**Test:** `test_a_learners_held_out_file_follows_the_admins_settings_as_evaluate_does` and the test after it, in `tests/train/test_scoring.py`.

**Cost:** Where either is set, a Learner's loss changes kind at the upgrade. The admin should then ask for the kept versions to be scored again.
