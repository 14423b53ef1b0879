# A site's thread failed once the main thread had ended

**Found by.** A model-run test of the client.

**How it showed.** A pull raised "cannot schedule new futures after interpreter shutdown".

**Cause.** Python closes every `ThreadPoolExecutor` as the main thread ends, before it waits for the other threads.

**Fix.** `client/threads.py` has a small pool of daemon threads, which is also the default executor of the client's
loop. The client must still be imported before the main thread ends, since uvloop cannot be imported afterwards.

**Test.** `tests/client/test_outages.py`: `test_a_thread_takes_part_after_the_main_one_has_ended`.

**Cost.** Fifty lines that the standard library used to supply.
