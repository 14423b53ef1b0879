# A second restore let a revoked site back in

**Found by:** a model-run test of the fixes to backup and restore.

**How it showed.** The wrong, older backup was restored in place, which left a site with no token. The admin revoked the
site, and then restored the right backup. The site's token from that one worked.

**Cause.** A revocation or rotation marked only the token in force, and just then there was none.

**Fix.** Each also notes which token the admin gave the site, or that there is none. A restore lets a token live only if
it is that one or replaced it, as on a standby that took over. A site that is enrolled anew has its note brought up to date
when the model is deleted. A recovery that repeats a lost ending writes no note, so a newer backup's token still works.

Noting every site's token at each deletion would leave 2,000 keys behind for good. Comparing revisions says nothing of a
backup from another cluster.

**Test.** `tests/rounds/test_restoring.py`: `test_a_revocation_or_rotation_also_ends_a_token_that_a_restore_had_taken_away`.

**Cost.** One ledger key for each site that was ever revoked or rotated. A site that is revoked here and let back in on another
cluster has no token after that cluster's backup is restored here. The restore names it, and `site rotate` lets it in.
