# One short file in a cache stopped a region

**Found by:** a model-run test of links.

**How it showed:** A file in nginx's cache was cut short, as a power cut can leave it. Each pull through it gave up after 61 s.

**Cause:** nginx sent less than it had announced, and kept the connection open. The client went past caches only after a wrong hash.

**Fix:** It also goes past them after 15 s of silence, and after a failed attempt that brought no new byte. A failure to connect, a node's own error and the first quick move to another node do not count,
or all sites that wait for a cache to fetch a slice would cross the long link. The shipped settings no longer keep the inner connection open, so the answer ends at once. The pull now takes about a second.

The rerun showed a second bug, which no release had. The new check of queries refused the parameter `fresh`, by which a client passes caches, so any damaged download ended a pull. The routes now declare it.

**Test:** `test_a_short_copy_in_a_cache_is_passed` in `tests/client/test_links.py`; with real nginx and nodes, `test_a_pull_gets_past_files_that_are_too_short_in_the_cache_of_nginx` and `test_a_damaged_origin_is_fetched_again` in `tests/ops/test_long_transfers.py`.

**Cost:** After an outage behind a cache, each site's requests that were under way, up to four, go past it. The cache makes one connection on loopback for each 4 MiB.
