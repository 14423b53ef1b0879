# The verifier's search broke a pull in another thread

**Found by:** the whole test suite under load, in which one test of scoring failed once.

**How it showed:** A `Learner` that was pulling in the background ended with `SystemError: bad argument to internal function`, in a plain `zip(*map(...))`.

**Cause:** The verifier looped over `gc.get_objects()` to find a model's wrappers. That list holds a tuple which another thread is building, and CPython refuses to resize a tuple that has a second reference. 0.7.0 did so in two places, and later fixes added three.

**Fix:** One function searches with iterators that run no bytecode, so no thread gets a turn while the list exists. A comprehension would not do. Nor did `tee` on 3.11, probably since its buffer comes to hold itself. A free-threaded Python has no such guarantee.

**Test:** `tests/verify/test_instances.py`.
