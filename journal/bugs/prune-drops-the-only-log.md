# A prune dropped the only copy of a log

- **Found by** a model-run test of the operator's tools, by reading.
- **How it showed.** A cluster's models were deleted, and it was backed up. Another cluster backed up to the same place. `prune --keep 1` dropped the first one's last snapshot, and with it the log.
- **Cause.** Between two ledgers, one snapshot follows another if it goes on with each of its models. That holds for any snapshot if there are none.
- **Fix.** A snapshot without models goes only if a kept one is of the same ledger, or has its last line. If that line has since moved into a volume, the snapshot stays until `--drop`.
- **Test.** `test_a_prune_keeps_the_only_copy_of_a_log` in `tests/ops/test_later_facts.py`.
