# A small model's upload waited for another model's whole rush

**Found by:** a model-run test of overload.

**How it showed.** A push of 2 kB was passed by over 160 larger uploads. In a longer rush it gave up after 601 s.

**Cause.** Places went to the largest upload, whatever its model and however long another had been trying. So did the line at the door.

**Fix.** In [the one queue](../one-queue.md) size orders only one model's uploads, and an upload that has been trying for minutes goes first among those. A model that holds no place has a spare one for a small upload.
The push is now passed by none.

**Test.** `test_another_models_upload_and_an_overdue_one_do_not_wait_for_all_that_are_larger` in `tests/store/test_admitting.py`, and `test_models_take_turns_in_the_line_at_the_door` in `tests/rounds/test_queues.py`.

**Cost.** 1 MiB of memory beyond the window.
