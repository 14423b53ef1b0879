# A recovery from too old a copy made the next one drop the seal

- **Found by** a model-run test of the operator's tools.
- **How it showed.** The admin set the seal, `--hold` and `epsilon` after a snapshot, recovered from an older copy, and then went back to the snapshot. All three were gone, though both ledgers had them.
- **Cause.** Only the newest ledger of each history passed its safeguards on, and only if it had seen the snapshot. The first ledger was not the newest, and the second had not seen it.
- **Fix.** The newest that has seen the snapshot passes them on, and so does the newest that was founded after it without it. Where both have a word, the stricter holds.
- **Cost.** A safeguard that the old copy brought back, and that the admin had lifted before the snapshot, is kept too. The restore names it.
- **Test.** `test_a_recovery_from_too_old_a_copy_on_the_way_to_a_backup_drops_no_safeguard` in `tests/recovery/test_safeguards.py`.
