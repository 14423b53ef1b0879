# Each cut download stayed in a node's memory

**Found by:** a model-run test of what a node assumes of its libraries.

**How it showed:** Four pulls over a link that drops took a node from 106 MiB to over a gigabyte. Stopped archives did the same.

**Cause:** aiohttp keeps the error of a cut write in a reference cycle, and its traceback kept the handler's frames with their
buffers. The collector counts objects and not bytes, so it hardly ran.

**Fix:** Every error that ends a request loses its traceback, along its chain of causes, once it is logged.
`traceback.clear_frames` was the first idea. It would close any coroutine that is still suspended in a shared error's traceback.

**Test:** `test_cut_downloads_leave_nothing_in_memory` in `tests/ops/test_answers.py`.
