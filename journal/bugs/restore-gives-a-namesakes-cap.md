Superseded by [one lasting record for each site](../site-identity.md), which keeps a site's newest cap and `epsilon`.

# A restore gave a site its namesake's cap

- **Found by** a model-run test of backups.
- **How it showed.** A restore took a capped site away, and its name was enrolled again with a higher cap. After a backup and another restore, it had the earlier cap.
- **Cause.** [Keeping later safeguards](restore-drops-later-safeguards.md) notes a site's limits under its name at each change. An enrolment or a take-over leaves that note as it is.
- **Fix.** A restore heeds only a note that is newer than its snapshot. A recovery numbers revisions afresh, so it first puts stale notes right. To delete the note at each enrolment was rejected: a full batch would exceed one transaction.
- **Cost.** By reading, a stale note is still heeded if the model was deleted, and the ledger then recovered, before the restore. It can only tighten, and the restore names the site.
- **Test.** `test_a_restore_gives_no_site_the_cap_of_its_namesake` in `tests/rounds/test_safeguards.py`, and `test_a_new_ledger_has_no_cap_of_a_sites_namesake` in `tests/recovery/test_safeguards.py`.
