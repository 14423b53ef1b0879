# A crowded node cut off a slow scrape of its metrics

**Found by:** a model-run review of [the rule for callers without a token](../full-node.md#two-waits), and then on a real node with 512 files.

**How it showed:** A scraper on a slow link got 2,613 of the answer's 4,024 bytes. A node is crowded just when its link is full and its metrics are wanted.

**Cause:** The 2 s that such a caller keeps its place ran from when the handler returned, which is before the first byte is written. The reset then threw away what the kernel still held.

**Fix:** A connection whose answer is still in the pump or the kernel gets the 15 s of one whose request is unfinished. So a caller that never reads holds a place no longer than it already could.

**Test:** `test_a_slow_scraper_gets_its_whole_answer` in `tests/wire/test_strangers.py`.
