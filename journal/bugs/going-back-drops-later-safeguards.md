# Going back to a backup dropped later safeguards

- **Found by** a model-run test of backups.
- **How it showed.** A seal, a hold and an `epsilon` from after the snapshot were gone after `recover --from snapshot:ID` and the restore.
- **Cause.** The new ledger got only the ended tokens of the one that it replaced.
- **Fix.** It also gets that ledger's safeguards, as if its models had been deleted. A ledger that was rolled back to before the snapshot passes none on. A first attempt looked for that in the snapshot's view, which has no positions.
- **Cost.** Between rival ledgers that have both seen the snapshot, the working one counts, or else the longest.
- **Test.** `test_going_back_to_a_backup_keeps_what_was_made_stricter_until_it_is_lifted` in `tests/recovery/test_safeguards.py`, and the test after it.
