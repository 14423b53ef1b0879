Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# After a wrong copy of the ledger, the right one revoked a site that had been let back in

**Found by:** a model-run test of the rules for accepting a ledger.

**How it showed:** A site was revoked, the ledger copied, and the site given a new token. That copy was accepted, and then the newest. The new token was revoked.

**Cause:** A node took the wrong copy's mark of "no token" for the admin's latest word. It could not tell an old revocation from a new one.

**Fix:** A rotation that lets a site back in notes which revocation it lifts, by that line's random key in the log. An acceptance that finds this very revocation still in force moves its mark on to the later
token. The site stays shut out in that ledger, and to revoke it again now writes, and ends the later token. If the admin has made any request about the site since, the mark stays, since a repeated revocation leaves only its outcome.

A first try had a repeated revocation rewrite the mark instead. That would have refused a repeat over plain HTTP without `revision`, which is allowed only because it writes nothing.
The revision of the revocation would not do as its name, since revisions are given anew after a copy.

**Test:** `test_a_site_that_was_let_back_in_keeps_its_token_after_a_wrong_copy_from_before_that` and the two after it in `tests/rounds/test_resuming.py`.

**Cost:** About 120 bytes of ledger for each site that is let back in. The site still needs another rotation if the wrong copy has a later request about it, such as a cap, or if an earlier release let it back in.
