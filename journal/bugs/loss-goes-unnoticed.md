# A lost upload went unnoticed once its round was published

**Found by** model-run tests of the ledger and of the core under load.

**How it showed.** A node had acknowledged an upload and noted it. The ledger lost it, and the other nodes published that round. The node came
back and served, so the site kept a receipt for an upload that never counted, and nobody was told.

**Cause.** The witness compared uploads only while their round was under way. Likewise it compared a version only while its number was kept.

**Fix.** It looks for the upload in its site's entry, and past that for [a write of the node's own](../proving-descent.md) that came after it.

**Tests.** `tests/rounds/test_witness.py`, and the write of its own in `tests/ops/test_remembering.py`. The case that showed it relied on members that
start on a timeout. It was rerun both as it was and, now that they wait, with the operator's word to go on without the third.

**Cost.** Up to 4 small writes a second from each node while uploads arrive.
