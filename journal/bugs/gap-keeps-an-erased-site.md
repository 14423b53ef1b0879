# A snapshot with a gap had an erased site again

- **Found by** a model-run test of the operator's tools, by reading.
- **How it showed.** A site was erased, and then the cluster lost the model's newest version. The next snapshot took the model from the one before the erasure. The admin dropped the snapshots that `erase` had named, and the site's upload and name stayed.
- **Cause.** `salvage.all_but` copies the earlier model whole, and `erase` cannot name a snapshot that is yet to come.
- **Fix.** The new snapshot leaves the upload out, so it goes with the named ones. `backup` names the snapshot as one to drop.
- **Test.** `test_a_snapshot_with_a_gap_takes_no_erased_upload_over` in `tests/ops/test_later_facts.py`.

## What remains

That snapshot has the site's name and records. They are inside the versions' and the volumes' files, which a backup only copies: an erasure rewrites them on the cluster, and the cluster has lost this model.
We considered leaving the model out. But then dropping the named snapshots would delete its last copy, and the snapshot would no longer carry its later seal and limits.
The last test on this fixture is expected to fail.
