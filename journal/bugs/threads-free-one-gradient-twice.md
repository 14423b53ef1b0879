# A Learner on experts aborted in a pull

**Found by:** a model-run test of pulls. An abort in a pull had ended a run of the tests before, and left no trace. It was probably this one.

**How it showed:** A loop left its last gradients in place, as `zero_grad(); backward(); step()` does. After some tens or hundreds of loads, glibc found the heap damaged and ended the process.

**Cause:** A pull sets each matrix on a thread of its own, and each setter cleared its parameter's gradient. All experts of a layer share one parameter.
Torch gives up the interpreter's lock while it frees a gradient, so a second thread could free it again.

**Fix:** The setters write only values. `Member._begin_load` clears the gradients once, on the caller's thread, for a load and for a switch. Carried work is put in only after one of those.

**Test:** `test_only_the_callers_thread_clears_a_gradient_that_experts_share` in `tests/train/test_experts.py` records the thread of every write to a parameter's attributes.
