# `pull --carry` dropped the steps after a pushed checkpoint

**Found by:** the journal, which admitted it.

**How it showed:** A site pushed a checkpoint in time, trained on, and carried the last one. Nothing was carried.

**Cause:** Two facts were missing: the exact values that had counted, and whether the later ones came from them.

**Fix:** A verified push that gets its receipt leaves a copy of its adapter in the folder, since the outbox has only the rounded upload. Each proof names the last saved state that its steps went through.
If the copy is the site's last accepted upload, and the proofs lead back to it, the steps between are carried by [the usual rule](../carrying-rule.md).
The training's id would not do: a run that resumes an earlier checkpoint has it too, and its difference would take counted steps back. In any doubt the work is still dropped, as when the receipt never came or the two were saved in different dtypes.

**Test:** `test_the_steps_after_a_pushed_checkpoint_are_carried` in `tests/client/test_carry.py`, and the trials "carried after a pushed checkpoint".

**Cost:** One copy of the adapter on disk, written after the receipt and not synced.

**Faults of the first fix,** which a model-run test found: steps that their own round had refused were carried, steps over a limit made every pull fail, and a cast of the extras after the push was carried as work.
All three now drop the steps (`test_but_not_if_they_were_refused_or_would_be`, and the last of those trials).
