# A seal or an erasure during a backup failed it

- **Found by** a model-run test that recorded clients' requests, by reading.
- **How it showed.** `--seal-uploads` was set between a backup's look and its read of an upload. The backup ended with a refusal and no snapshot.
- **Cause.** It looked again only after `not_found`.
- **Fix.** It also does after `sealed` and `erased`, since the next look does not offer that upload.
- **Test.** `test_a_seal_during_a_backup_does_not_fail_it` in `tests/ops/test_later_facts.py`. The race for `erased` is inside one request, and has no test.
