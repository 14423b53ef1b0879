# A site's history hid its gap after a restore

- **Found by** a model-run test of the operator's tools, by reading.
- **How it showed.** The cluster lost a file of the record of who counted, and the snapshot without it was restored. `site history` and `site erase` then left those versions out, and called the record complete.
- **Cause.** The gap was known only by the lost volume's entry, which a restore drops. Missing rows show nothing, since a round without uploads has none.
- **Fix.** The restore notes the last such version with the model's lives, which later snapshots carry on.
- **Test.** `tests/store/test_lost_history.py`.
