# `check` passed an adapter that `push` refuses

**Found by.** A model-run test of the client.

**How it showed.** `check` exited with 0 for a fresh adapter that was saved before the newest pull, and `push` with 3.

**Cause.** `check` did not ask the workspace when the adapter was saved.

**Fix.** It now does, by the same rule.

**Test.** `tests/client/test_wrong_starts.py`,
`test_a_fresh_adapter_that_was_saved_before_its_base_was_pulled_is_refused_by_push_and_check`.

**Cost.** None.
