# Three confirmations that a rollback of the ledger still undoes

**Found by** a model-run test of [the second witness](../second-witness.md), on real processes.

| How it showed | Cause |
|---|---|
| The second node died during an upload's write, and the push was told that its receipt was not safe. Its repeat from a new folder got one. After a rollback the other two nodes published the round without it. | The gateway waits before a `Receipt` or an `UploadState`, and not before a `Found` or the receipt in a `Latest`. |
| A last node confirmed that two owners had rotated and revoked their own tokens. After a rollback the other two accepted both old tokens. | The end of a caller's own token is exempt, since that caller might not be able to ask again. |
| All processes were killed just after a withdrawal, and the ledger was put back. No candidate had the withdrawal, `recover` warned only of revocations and "last writes", and the withdrawn upload counted. | A confirmation waits for witnesses, which hold only a position. The notes follow up to 0.25 s later. |

**Fix:** Every answer that shows a site its receipt for an unpublished round waits for the second witness, and so does the end of any token. A revocation and a withdrawal also wait for the node's note.

**Tests:** `tests/simulation/test_witnesses.py`.

**Cost:** A last node may not answer a site that has an upload in the open round. An admin who rotates its own token there loses it, and needs another from an owner. A revocation or a withdrawal takes one more sync.
A receipt still does not wait for the note, since its site sends the upload again after a recovery.
