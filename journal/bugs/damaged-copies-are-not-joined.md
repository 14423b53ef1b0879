# A blob was lost though its damaged copies together held all of it

**Found by:** reading [the journal](../judging-copies.md), which named the gap.

**How it showed:** With one bit wrong in another part of each of its three copies, a blob of version 0 was unreachable for good. That is past the promised number of failures.

**Cause:** A copy counts only if it is whole, and the repair reads only copies that count.

**Fix:** Once a blob has had no live holder for 30 s, each node that has set a file of it aside looks for a good header and a good copy of each part, on its own disk and at all its peers.
If it finds them all, it writes the blob over its file, and the repair goes on from there. Every part is checked against its hash.

Copies that are all damaged within one part are not joined. A vote on each bit could do that, at four times the part's memory.

**Test:** `test_a_blob_is_put_together_from_copies_that_are_damaged_in_different_parts` in `tests/simulation/test_disks.py`.

**Cost:** While such a blob cannot be mended, its nodes ask each peer for it every 30 s.
