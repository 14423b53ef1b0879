# One bad byte in a region's cache failed all its pulls

**Found by.** A model-run test of the client.

**How it showed.** Every site behind the cache exited with 4, for as long as the file was cached.

**Cause.** The repeat had the same URL.

**Fix.** After damage, the request for a piece or a manifest gains a random parameter. The shipped cache passes such a
URL to the cluster, and any other has no copy of it.

**Test.** `tests/client/test_core.py`: `test_what_a_cache_holds_damaged_is_fetched_past_it`.

**Cost.** Each site fetches the rest of that request, up to 16 MiB, over the long link.
