# A site that is ahead of a restored model waits unseen

**Found by:** a model-run pilot by the manual.

**How it showed:** Version 6 was restored after three clinics had seen version 9. Their services logged "pull into a new folder" without end. `site list` showed them as `starting`, with no error.

**Cause:** A node answers `behind` as unavailable, and `patiently` repeats that for ever. A site's presence has no word for this trouble.

**Open.** Left to try: report it as a trouble, and give the kit's page the step to a new folder.

**Test:** `test_the_admin_sees_a_site_whose_folder_is_ahead_of_a_restored_model` in `tests/train/test_open_rounds.py`, which is expected to fail.
