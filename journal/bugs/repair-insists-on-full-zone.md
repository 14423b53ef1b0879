# The repair insisted on a zone that was full

**Found by:** a model-run test of the store.

**How it showed.** Two nodes with room shared a zone, and the third was full. After one of the two was emptied, every
blob stayed at one copy.

**Cause.** Any live node in another zone hid all the other candidates. The writer got past that by trying in turn, and
the repair had no such list.

**Fix.** The writer, the repair and the drain share `placement.takers`, which lists every node that may take the copy,
in order.

**Test.** `tests/simulation/test_disks.py`: `test_a_full_node_keeps_no_blob_from_its_second_copy`.

**Cost.** For 30 s after the other zones' nodes have turned a blob away, both first copies of a new one may be in one
zone.
