# A task type hid a class that drew its head at random

**Found by.** A model-run test of sites' training.

**How it showed.** A site loaded a classifier's base with `AutoModelForCausalLM` and gave `task_type="CAUSAL_LM"`. It trained against a
random `lm_head`, and was accepted.

**Cause.** PEFT notes the class only when there is no task type.

**Fix.** `CAUSAL_LM` and `SEQ_2_SEQ_LM` now stand for their classes, if the model's own does not generate. PEFT takes no other class for
these two. Other task types prove nothing about the class, and their heads are in the file, where they are judged.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_a_task_type_shows_a_class_that_drew_its_head_at_random`.

**Cost.** None.
