Superseded by [learner-endings.md](../learner-endings.md), which has the fix.

# A refusal after `push` and `break` is only printed (open)

**Found by:** a model-run test of the clients.

**How it shows:** Under `overlap=True`, a loop pushes and then leaves with `break`. If that upload is refused, Python prints "Exception ignored in generator", and the program goes on to exit with 0.

**Cause:** `push` has returned before the answer. `rounds()` waits for it and raises as it is closed, but Python drops what a generator raises while it is collected.

**Why it is open:** No call of the program's is left to raise in. If `push` waited, nothing would overlap, and a library must not set its host's exit code. Reading `round.receipt` before the `break` raises the refusal.

**Test:** `test_a_refusal_is_raised_in_a_program_that_breaks_after_its_push` in `tests/train/test_overlap.py`, an expected failure.
