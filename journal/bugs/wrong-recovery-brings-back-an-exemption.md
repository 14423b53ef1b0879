Superseded by [one lasting record for each site](../site-identity.md), which keeps a site's newest cap and `epsilon`.

# Two recoveries brought back a site's laxer epsilon and cap

- **Found by** a model-run test of going back.
- **How it showed.** After a snapshot, the admin removed a site's own `epsilon` of 8, which left it the model's 2. The operator recovered from an older copy, and then went back to the snapshot. The site had 8 again, and its higher cap too.
- **Cause.** `safeguards.of_both` took "no limit of its own" as the laxest, though the model's limit then holds.
- **Fix.** It compares the limits that were in force for the site in each history.
- **Test.** `test_a_recovery_from_too_old_a_copy_brings_back_no_exemption` in `tests/recovery/test_safeguards.py`.
