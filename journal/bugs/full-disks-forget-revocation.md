# A node with a full disk forgot what it had seen

**Found by** a model-run test that followed up others' leads.

**How it showed.** A node whose disk had been full took up an old ledger without a word, and admitted a revoked token. With every disk full at the
revocation, `--accept-ledger` brought the token back.

**Cause.** Saving `witness.json` and `models.json` needed a new file, and a failure was only tried again.

**Fix.** Each has a spare beside it, and both are padded to at least one and a half times the content. The spare is written in place, and the two
trade names. If a save fails all the same, `/ready` fails and `status` says why.

Two other ways were dropped. Deleting a ballast file just before the write loses the race with whatever is filling the disk. Writing two copies in place lets
a reader see half of one.

**Tests.** `test_a_note_needs_no_new_room_on_the_disk` and `test_a_node_that_cannot_save_what_it_has_seen_is_not_ready` in
`tests/ops/test_remembering.py`.

**Cost.** At least 64 KiB in each node's folder, which must allow hard links. On a file system that copies on write, a full disk can still refuse the save.
The node then goes on answering those who call it directly, since an admin needs that to make room.

**Later.** Such a node also confirmed revocations that it could forget. No write can be forced onto that disk, so the confirmation now waits for the witness
instead. After 5 s the answer is `unavailable` with the cause, and the client goes on to another node. The token has ended either way. The second test shows it.
A revocation or a rotation takes up to 0.25 s longer. An admin's change of its own token does not wait, since it could not be repeated.
