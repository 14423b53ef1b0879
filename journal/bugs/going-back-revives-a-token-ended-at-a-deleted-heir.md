Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# Going back to a backup revived a token that had ended at a deleted heir

- **Found by** a model-run test of the operator's tools.
- **How it showed.** After a backup, another model took the sites over and was deleted, and one of its sites was erased. After `recover --from snapshot:ID`, `restore` and `site confirm`, that site's upload was accepted.
- **Cause.** Such a token ends only by a mark with the site's name, in the deleted model's set. Three things each hid that mark on a ledger that was founded from a snapshot:
  - `tokens.heirs` looked for heirs among the models and the `deleted/` keys, and such a ledger has neither. So a revocation also missed the model beyond a deleted one, and succeeded while the token worked there.
  - On another ledger than the snapshot's, a restore heeded only the heirs that the snapshot had not seen. A later snapshot's marks count as seen, and so does a take-over that was undone.
  - It heeded a model's own marks by name only on a ledger that descends from the snapshot. So a revocation at the old model missed the deleted heir's snapshot.
- **Fix.** Heirs are read from the marks of take-overs. A restore heeds every mark by name that the snapshot lacks. For the sets of the other models, the client notes which marks the snapshot's tokens have outlived. No format changes.
- **Cost.** A snapshot of 0.7.0 lacks the sets of deleted models, and a client of 0.7.0 sends no such notes. After a recovery, an heir's older mark can then end a valid token. The restore names the site, and `site rotate` lets it back in.
- **Tests.** `test_going_back_to_a_snapshot_revives_no_token_that_ended_at_a_deleted_heir`, and the two after it, in `tests/recovery/test_tokens.py`.
