Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# A node did not start in time with many capped sites

- **Found by** a model-run test of going back. It came from [an earlier fix](restore-drops-a-sites-limits.md).
- **How it showed.** After an upgrade from 0.7.0 with 50,000 sites that had caps of their own, no node joined within 93 s. It had taken 9 s. And a restarted node did not join while an admin kept changing sites, since each change failed its write.
- **Cause.** Before it joined, each node recorded the sites' limits that the ledger lacked, and it went through all sites twice for every 100.
- **Fix.** A start writes none. Only a deletion or a recovery takes the enrolments away, and a recovery already recorded them. A deletion now does so first, with one pass over the sites.
- **Cost.** A deletion takes one more write for every 100 sites whose limits are not yet recorded. A repeat goes on where it stopped.
- **Test.** `test_the_limits_of_enrolled_sites_are_recorded_at_the_deletion_and_not_at_a_start` in `tests/recovery/test_safeguards.py`.
