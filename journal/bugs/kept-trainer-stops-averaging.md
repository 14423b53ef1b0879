# A kept Trainer averaged no gradients after it had cast the model

**Found by:** a model-run test of training. See [evaluation-first-averages-no-gradients.md](evaluation-first-averages-no-gradients.md).

**How it showed:** With two processes and `bf16_full_eval`, the second round's push was refused, since the processes held different adapters.

**Cause:** A cast gives each parameter a new node in autograd, even if it is undone, and torch's wrapper waits at the old ones.

**Fix:** We had thought that wrapper out of reach. But it names itself while it runs the model, so the model's hook finds it there, and has it find
the nodes anew once they have changed.

**Test:** `test_a_kept_trainer_in_two_processes_trains_on_after_it_has_cast_the_model` in `tests/train/test_sites.py` is no longer expected to fail.

**Cost:** It relies on private names of torch's, which that test watches.
