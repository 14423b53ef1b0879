# A stop during the warm-up ended a site's program

**Found by:** a model-run test of the clients.

**How it showed:** A site joined a round just before its deadline. The callback stopped its Trainer after one step, whose rate was 0, and `push` refused the unchanged adapter.

**Cause:** The stop took any step for something to push.

**Fix:** Time is not up while the adapter is unchanged, for at most eight steps. So a loop that never changes it is still stopped, and told so.
Returning None from `push` would hide that mistake, and leave the site out of a round that may be waiting for it.

**Test:** `test_a_trainer_without_time_is_stopped_once_it_has_something_to_push` in `tests/train/test_callback.py`.

**Cost:** The extra step can make the push late.
