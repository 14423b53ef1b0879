# A pull destroyed an adapter that it said it had set aside

**Found by.** A model-run test of the client.

**How it showed.** In a workspace that `cp -rL` had copied, a site saved its adapter over `work/adapter` and pulled. The
warning named a folder in `set-aside/`, which held the untrained adapter.

**Cause.** The user's folders and the copy of `current` were set aside under one label, and `rename` replaces what it
finds.

**Fix.** Each move into `set-aside/` goes to a folder that does not exist yet.

**Test.** `tests/client/test_keeping.py`: `test_an_adapter_saved_in_a_copied_workspace_is_set_aside_whole` and
`test_nothing_that_was_set_aside_is_replaced`.

**Cost.** None.
