# Slow syncs on every node stop all uploads

**Found by:** a model-run test of slow links and disks.

**How it showed:** With each `fsync` taking 8 s on all three nodes, no upload of 2 kB was accepted in 175 s, though all were ready. Nothing was lost.

**Cause:** `judge` in `flow/hedging.py` gives a copy up after 15 s of silence, which its two syncs exceed.

**Fix:** None. The bug is open, and no fix has been tried.

**Test:** An expected failure in `tests/store/test_shared_storage.py`. It asks `judge` alone, so a fix that breaks the silence needs another test.
