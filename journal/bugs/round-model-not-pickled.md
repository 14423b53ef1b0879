# Inside a round, the model could not be pickled

**Found by:** a model-run test of the sites' changes. No release had it.

**How it showed:** `torch.save(round.model)` and Opacus's `ModuleValidator.fix(round.model)` raised `TypeError: cannot pickle 'weakref.ReferenceType'`.

**Cause:** [The watch for LoftQ](learner-accepts-loftq.md) was a forward hook on every model, and held a weak reference. A module's hooks are pickled with it.

**Fix:** It hooks the gradients of a 4-bit model's factors. A tensor's hooks are neither pickled nor copied.

**Test:** `test_the_watch_for_it_lets_the_model_be_pickled` in `tests/train/test_loftq.py`.

**Cost:** None.
