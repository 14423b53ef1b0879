# A slow upload with a large part shut out other uploads, and backups

**Found by:** a model-run test of a node's limits.

**How it showed:** While one site sent a tensor that is trained whole, a second site's push was turned away until it gave up. And while a site with only some targets uploaded slowly, a backup of a sound cluster said that no copy of some versions could be read.

**Cause:** A part was gathered in memory before its check, so an upload claimed room for its largest part until its last byte. What its place did not cover came from the memory for large requests, which a backup needs whole. The backup took `busy` for a blob that cannot be read.

**Fix:** A part that is larger than the upload's buffer goes to the file unchecked, and is read back for its check. Only that takes memory. The second holder gets it once it has passed, so a damaged body cannot make sound peers refuse a copy. A backup that stays turned away now says so.

**Test:** `test_a_large_part_takes_memory_only_for_its_check` in `tests/simulation/test_resuming_in_place.py`.

**Cost:** Such a part is read once from the page cache, in place of being joined in memory. Its check now waits for the memory that large requests share.
