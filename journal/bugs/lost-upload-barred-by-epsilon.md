# With a lost upload and a new epsilon, `wait` and `push` each advised the other

**Found by.** A lead from a model-run test of the clients.

**How it showed.** The cluster had lost an accepted upload, the site had no copy, and the admin had set `epsilon` since. `wait` said to push
again, and `push` said to run `wait`. `check` called an adapter fine that `push` then refused as `not_private`.

**Cause.** Under an epsilon a push coded nothing, so it could send only the outbox's copy. `check` did not read the setting.

**Fix.** If the cluster answers that it has accepted this very adapter and lost it, the push goes on as without the setting. Any other
adapter is still withheld. `check` warns, since the push may yet be given the metric.

**Test.** `tests/client/test_keeping.py`: `test_a_lost_upload_from_before_an_epsilon_was_set_can_be_pushed_again_and_no_other`, and the one before it.

**Cost.** None: `wait` already sent those bytes where it had them.
