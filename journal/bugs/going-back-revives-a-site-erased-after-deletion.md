Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# Going back to a backup revived a site that was erased after its model's deletion

- **Found by** a model-run test of the operator's tools.
- **How it showed.** A model was backed up and deleted, and one of its sites was erased. After `recover --from snapshot:ID`, `restore` and `site confirm`, that site's token worked and its upload was merged.
- **Cause.** Such an erasure ends tokens by the number of the deletion, and a restore heeds those marks only on a ledger that descends from the snapshot. The new ledger does not, and it lacks the old log too.
- **Fix.** A restore ends the token of any site whose erasure the ledger has and the snapshot lacks. An erasure at a deleted model now leaves a new mark each time, as one at a live model does, so a name's second erasure counts too.
- **Test.** `test_or_was_erased_once_the_model_was_deleted` in `tests/recovery/test_missing_uploads.py`.
