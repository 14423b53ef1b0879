# The audit's test damaged a blob that nodes read by themselves

**Found by:** a run of the whole suite. A model-run check of the unsteady tests traced it.

**How it showed:** `test_it_names_a_damaged_copy` failed in 2 of 320 runs, since the audit found every copy whole.

**Cause:** The test. It damaged the blob with the lowest hash, which one time in six is the version's own. The dashboard's history reads that one within
5 s of a publish, and so had it repaired before the audit looked. Our first guess, a third copy still to be made, is only a second way.

**Fix:** It damages a copy of the upload, which nothing reads after the publish but the scrub. The wait for all copies and the assertions stay.

**Test:** The same, in `tests/ops/test_audit.py`. `test_an_audit_names_a_damaged_copy_of_any_blob_of_its_version` in `tests/simulation/test_found.py` damages each of the version's blobs in turn, where no other read can come first.
