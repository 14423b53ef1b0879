# Slow downloads stopped uploads and the merge

**Found by.** A model-run test of what a node assumes of its connections.

**How it showed.** 60 sites read an older head at 16 KB/s from a small node. Uploads took up to 100 s, and no version came until the readers
left.

**Cause.** `Catalog.head` read through the cache of pieces that are being sent. Those cannot be evicted, so it queued behind the slowest
reader.

**Fix.** It uses the cache if the piece is there or fits at once, and otherwise reads around it, as bases and grids always did. Never using
the cache would have had a small node fetch the same head from its peers for every upload.

**Test.** `tests/store/test_catalog.py`, `test_a_head_is_read_while_downloads_hold_the_whole_cache`.

**Cost.** A head that is read around the cache is outside its bound until it is decoded. It is smaller than the decoded head, which is
counted.

**Its first script.** That one allows 90 s for a round of 62 matrices at `max_rank` 256 on a node of 512 MiB. Since [every start is measured](start-only-likely-within-a-unit.md), such a round takes
116 s with no readers, against 21 s in 0.5.0 (one run each, on a busy machine). A copy allows 90 s or 1.5 times the round before, whichever is longer. It shows the bug in 0.5.0, and passes now in 102 s.
