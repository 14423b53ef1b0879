# A node served a view from one member and wrote through another

**Found by** a model-run test that followed up others' leads. This is the nodes' side; the member that had kept a lost history is a bug of its own.

**How it showed.** A member came back with writes that the others had lost. A node took its snapshot there, became ready, and served a version that no
majority had. Pushes got no receipt.

**Cause.** The pages of a snapshot, the watch and the writes could each use another member, and nothing compared a write's revision with the view's.

**Fix.** A snapshot and its watch come from one member, and that is the one that is left when the view seems wrong. A write below the view's revision
[proves a fork](../proving-descent.md#while-the-node-runs). A node is ready only after a write.

**Tests.** `test_a_watch_is_on_the_member_that_gave_its_snapshot` in `tests/ledger/test_leaving.py`.
`test_a_write_that_lands_in_another_history_than_the_views_is_not_confirmed` in `tests/store/test_mirror.py`.

**Cost.** A snapshot whose member fails halfway starts again.
