# `cluster add --replaces` deleted a host's data

**Found by:** a model-run test of the operator's tools.

**How it showed:** A host ran straight from `cluster/hosts/NAME`, with `data/` beside its settings. Replacing it deleted its
node's files and the only ledger.

**Cause:** The replaced host's folder was removed whole.

**Fix:** Only the five files that the commands write are ever deleted. They too stay if the folder holds anything else, or is that
of the ledger's only member, unless the successor takes its name.

**Test:** `test_replacing_a_host_that_ran_from_its_folder_deletes_none_of_its_data` in `tests/deploy/test_bundle.py`.

**Cost:** None.
