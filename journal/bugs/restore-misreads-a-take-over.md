Superseded by [one lasting record for each site](../site-identity.md). A restore now seeks ended tokens in the log only for a snapshot from before 0.8.0.

# A restore misread the log around a take-over, in both directions

**Found by:** a model-run test of the operator's tools.

**How it showed:** A site was revoked at a model that was made and deleted between two backups. Its token came back with the first snapshot, on a rebuilt cluster. And a site whose name was erased only from its deleted old model lost its token when the heir was restored.

**Cause:** The restore traced a site back to its earlier models, and never forward. It also took every erasure at an earlier model for the end of the token.

**Fix:** It follows the later lines on take-overs. It passes over an erasure at a deleted earlier model if the same log shows that the heir was deleted only afterwards.

**Test:** `test_a_revocation_at_a_later_heir_reaches_a_rebuilt_cluster` and the next in `tests/ops/test_ended_tokens.py`.

**Cost:** Where no log shows that order, such an erasure still ends the token, and the restore names the site. An erasure at the later heir takes the name out of the line on the take-over, so a rebuilt cluster knows of it only from [the marks in a later snapshot](snapshot-lacks-marks-of-absent-models.md).
