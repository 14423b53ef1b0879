# Every file in pull.tar was dated 1970

**Found by:** a model-run test of links, as a lead.

**How it showed:** By reading. Two versions' files have the same sizes, so rsync would not copy the newer over the older.

**Cause:** The entries were given no time.

**Fix:** They have the time at which their version was published.

**Test:** `tests/ops/test_archive.py`.

**Cost:** `tar` warns if that time is still ahead by the site's clock.
