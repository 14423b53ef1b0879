# A batch hid a restored model from an older peer

A node removes the files of every model that its view shows as deleted. So it refuses copies for such a model, which may have been restored meanwhile.

Once [batches mixed models](../many-models.md#a-second-pass-in-0101), that refusal had to cover every blob of a batch. A node of 0.10.0 asks only about the first.
During a rolling upgrade, such a peer that had seen a deletion but not yet the restore took the restored model's uploads behind another model's, answered that it held them, and then removed them.
Those uploads had their receipts, and one copy until the repair. We found it by reading the older check, and showed it in a simulation with that check and a late watch. No release had the bug.

Now a model that has ever been deleted is batched apart, so its own blob always comes first. That needs no knowledge of a peer's release, and costs such a model only what every model paid in 0.10.0.
The test is `test_a_peer_that_has_missed_a_restore_is_not_counted_on_for_that_models_uploads`.
