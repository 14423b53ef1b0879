# A pull failed behind a proxy that drops `Range`

**Found by:** a model's review after 0.7.0. It was a known issue with no test.

**How it showed:** Behind an nginx with `proxy_cache` and its defaults, a pull of a base of 6 MB ended with "the answer is not the range that was asked for".

**Cause:** nginx asks the node for the whole file, in order to keep it. The file is `private`, so nginx passes it on whole, with 200. The client took that only for a range from byte 0.

**Fix:** After such an answer the client names its ranges in the URL, as `range=FIRST-LAST`. A node serves those bytes as a file of their own. [The options](../proxies.md#a-proxy-that-drops-range).

**Test:** `test_a_pull_passes_a_cache_that_drops_ranges` and the one after it, in `tests/ops/test_long_transfers.py`, and
`test_a_proxy_that_drops_ranges_is_not_asked_for_the_whole_file_again_and_again` in `tests/client/test_links.py`.

**Cost:** One more field in the protocol. Both the site and the nodes need this release.
