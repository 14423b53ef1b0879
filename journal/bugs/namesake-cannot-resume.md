# An erased site's namesake cannot resume an upload in its first round

**Found by:** a model-run test of erasures under load.

**How it showed:** A name was enrolled again three rounds after its erasure. The nodes deleted the new site's cut upload within seconds. Once it was late, it got `forgotten` in place of `round_closed`.

**Cause:** `erasure.may_be_erased` holds for the namesake's first round, however long ago the erasure was. So `Traces` takes its files for the erased site's.

**Fix:** Open.

**Test:** `test_a_later_namesakes_first_upload_is_no_trace_of_the_erased_site` in `tests/ops/test_uploads_after_changes.py`.
