# A text-only site was refused for extras that its class does not have

**Found.** By a model-run test of the fixes to training. No release had it.

**How it showed.** Qwen3.5 was created with `--extras merger`. A site that loaded it with `AutoModelForCausalLM` had every push
refused, on the ground that the projector was trained and then dropped from the file.

**Cause.** `check_nothing_dropped` wants at least one tensor of each kind that the config lists. The pulled config lists the
extras whatever class loads it, and here all of them were in the vision part.

**Fix.** Where the factors carry the text model's names, only that model's tensors are owed: those with a second name, and
`lm_head`, which has the same name in both classes.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_the_text_model_of_one_that_also_sees_owes_only_its_own_extras`.

**Cost.** None known.
