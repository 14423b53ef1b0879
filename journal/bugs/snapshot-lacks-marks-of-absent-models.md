# A snapshot kept no ended tokens of a model that it lacked

- **Found by** a model-run test that recorded clients' requests, in two random walks.
- **How it showed.** After `recover --from snapshot`, a backup and a rebuild, a restore revived a revoked token once the sites were confirmed.
- **Cause.** A snapshot had the ended tokens only inside each model. The log covers a deleted model, but a recovery keeps the marks and gives up their lines.
- **Fix.** `Backup.ended` has the sets of the other models, and a restore takes its sites' tokens and erasures from them. The field is optional, so the format stays.
- **Limit.** A restore carries only its own model's marks into the new ledger. The others last as long as that snapshot.
- **Test.** `test_a_snapshot_keeps_the_ended_tokens_of_a_model_that_it_lacks` in `tests/ops/test_later_facts.py`.
