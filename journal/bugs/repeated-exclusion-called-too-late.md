# A repeated exclusion was called too late

**Found by.** A model-run test of the admin's tools.

**How it showed.** An exclusion lost its answer, the round was published without the site, and the site uploaded again.
The repeat was refused with the advice to roll back a good version. A repeated `drop` or `unpin` was refused likewise.

**Cause.** A repeat was known only by the site's latest upload.

**Fix.** For a round that is over, `exclude` and `drop` share one rule, which reads that version's receipts if a site
has moved on. Once the version has expired they answer `forgotten`, and so do an approval and a discard. A rollback is
known for the model's life. Unpinning an expired version does nothing.

**Test.** `tests/ops/test_repeats.py`: `test_a_repeat_after_the_publish_is_not_called_too_late` and
`test_a_repeat_about_an_expired_version_is_not_refused`.

**Cost.** Nothing.
