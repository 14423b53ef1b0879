# A log that two restores had mended failed its head

**Found by:** a model-run test of [the head that fixes the order](head-does-not-fix-the-order.md).

**How it showed:** A file of the log was lost. One restore brought a part of it, and another the rest. The check then failed as `restored_log`.

**Cause:** A file was filled whole or not at all, so both parts went to the end. The fault test for this had been changed to expect the failure.

**Fix:** A part goes to its places too. No later hash vouches for it, so the ledger must descend from its snapshot.

| Option | Verdict |
|---|---|
| Excuse lines that fill marked gaps, as before | A forger can mark a gap too |
| Fill the file once a backup has all, and leave the part at the end | Those lines would stand twice |
| Trust a part that follows the line before the gap | So does a history that a recovery has left |
| Go by the ledger's descent | Taken |

**Test:** `test_a_restore_brings_back_lost_lines_of_the_log_without_an_erased_name`, which is again as it was, and `test_a_restore_that_cannot_read_all_of_a_lost_file_leaves_its_places_to_the_repeat`. Both are in `tests/ops/test_backup_faults.py`.

**Cost:** To write a part gives the rest up. So a restore that cannot read all of its own log writes no part of a lost file. It fails, as it did, and the lines wait in the backup.
