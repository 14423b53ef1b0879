# Nodes that share a disk kept room for one copy between them

**Found by:** a model-run test of the store.

**How it showed.** On the nearly full disk of `up`, a round's uploads were accepted and its large version had no room.

**Cause.** Each node kept room for its own share, in the same free bytes.

**Fix.** Nodes tell the ledger which file system they are on, by the kernel's boot id and the device. Those that share
one keep room for their shares together, up to a quorum of copies. It needs no setting, so it also holds for nodes that
`up` did not start.

**Test.** `tests/rounds/test_room.py`: `test_nodes_that_share_a_disk_keep_room_for_a_quorum_of_copies`.

**Cost.** On a shared disk, uploads are turned away one version's size earlier.
