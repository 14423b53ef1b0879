Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# Partly open: a restore turns a revocation into a move

- **Found by** a model-run test of [a fix for rotated sites](restore-forgets-the-move-of-a-rotated-site.md).
- **How it showed.** After a backup and a take-over, a site was revoked at both models, and let back into the heir alone. The old model was deleted and restored, and listed the site as moved. Undoing the take-over let it into the old model, which accepted its upload.
- **Cause.** That fix linked a site to an heir that had ended the snapshot's token and given another. The revocation at the old model ends no token there, so it leaves no mark to heed.
- **Fix.** The link is undone, and the older bug is open again.
- **What failed.** Keeping the link just for a token that has come by a take-over is not safe either. A revoked site can reach the heir from the model that it was first enrolled at.
- **Still open.** A snapshot from between the take-over and the revocation itself says that the site has moved, and the restore keeps that, with the same result. The revocation needs a mark of its own, which was not tried. Revoke the site again after you undo the take-over.
- **Tests.** `test_a_restore_turns_no_revocation_into_a_move`, and the one after it, in `tests/ops/test_ended_tokens.py`. The open case is an expected failure.
