# A recovery lost a version to an erasure that came after a restore

**Found by:** a model, while it ran a lead about revocations after a deletion.

**How it showed:** A model was deleted and restored, and a site was erased. After a recovery from a copy from before all that, the
newest version could not be read, and `backup` failed. `recover` had counted one of its files as given up.

**Cause:** An erasure writes a version's receipts anew and deletes the old file. A recovery takes the new file over, but did so only
if the model had not been deleted in between. Books need that condition. A version does not, since its manifest identifies it.

**Fix:** The model's id and the manifest decide. That round's uploads which the later history lacks are dropped, as without a deletion.

**Test:** `test_one_from_before_a_restore_and_an_erasure_keeps_the_version_that_the_erased_site_was_in` in `tests/recovery/test_admins.py`.

**Cost:** By reading: if the restore had brought back another erased site's name, and that erasure was not repeated, those receipts keep the name.
