Superseded by [one lasting record for each site](../site-identity.md), which keeps a site's newest cap and `epsilon`.

# A restore capped a site below what it had ever had

- **Found by** a model-run test of backups.
- **How it showed.** After a snapshot, the model got a cap of 500 and one site its own of 10,000. The restore gave that site 500, and its accepted upload stopped the round.
- **Cause.** [Keeping later safeguards](restore-drops-later-safeguards.md) compared the site's later limit with the model's, which it had just tightened.
- **Fix.** A site gets the stricter of what it could claim in the snapshot and what it could claim later. The same holds for `epsilon`.
- **Test.** `test_a_stricter_model_puts_no_site_below_what_it_had_both_times` in `tests/rounds/test_safeguards.py`.
