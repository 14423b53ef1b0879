# A body that was moving looked still

**Found by:** a run of the whole suite under load, once.

**How it showed:** A slow push was cut as "the node does not answer", in the test of the fix for slow pushes.

**Cause:** By reading; it did not repeat in six runs. Progress was judged by the kernel's unsent bytes alone. The transport refills those, so two looks can find the same count.

**Fix:** The transport's own buffer counts too.

**Test:** `test_nor_is_one_whose_kernel_buffer_is_filled_to_the_same_level_at_each_look` in `tests/client/test_links.py`.
