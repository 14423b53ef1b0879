# A recovery to before a deletion and a restore lost scores, and did not say so

**Found by:** a model-run check of the clients' record.

**How it showed:** The ledger was copied while a model had a volume of scores. That volume grew, and the model was backed up, deleted and restored. A recovery from the copy listed no missing file. Then `scores report` and `backup` failed.

**Cause:** The copy's volume had gone with the deletion. Its successor was on the nodes, but none was taken across a deletion. And the count of missing files left volumes out.

**Fix:** The successor is taken if the restored model's past lives show that its snapshot had all that the candidate has. It must also span the old volume's keys and be as long, since a restore with a gap moves later volumes up.
A volume without such a successor, of a model or of the log, is counted among the candidate's missing files.

To take any volume in the same place would be wrong. After a restore of an earlier snapshot it has other rows.

**Test:** `test_one_from_before_a_deletion_and_a_restore_keeps_its_scores_or_names_their_file` in `tests/recovery/test_admins.py`.

**Later:** A snapshot that lacked this very volume could still pass both checks. That is [mended](recovery-takes-a-volume-that-moved-up.md).
