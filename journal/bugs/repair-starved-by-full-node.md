# A full node kept blobs at one copy for good

**Found by:** a model-run test of the store.

**How it showed.** With one node of three full and another emptied, 30 of 86 blobs never got a second copy, and a held
version could not be approved.

**Cause.** Only the first few due blobs, in ledger order, got a stand-in for their first candidate. Blobs that could
never get a third copy held those places, and the first candidate was chosen without regard to room.

**Fix.** `placement.takers` ranks nodes without room last. The places go by urgency, and a blob that no node can copy
takes none.

**Test.** `tests/simulation/test_disks.py`: `test_a_full_node_keeps_no_blob_from_its_second_copy`;
`tests/flow/test_copying.py`: `test_copies_that_matter_less_or_cannot_be_made_keep_no_other_from_its_stand_in`.

**Cost.** None.
