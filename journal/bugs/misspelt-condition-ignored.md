# A misspelt condition was ignored, and uploads were discarded

**Found by:** model-run tests of the admin's roles and of links.

**How it showed:** `rollback?if_upload=0` discarded a round of three uploads. `close?if_held=true` published an unreviewed version, and a close ignored `{"if_uploads": 9}` in its body.

**Cause:** Each handler converted the query to its own type, and only two of those types forbade unknown fields. The others could not, since a change reads its query twice, as two types. A route without a body never looked at one.

**Fix:** `Call.check_understood` runs before every handler that takes a site's or an admin's token. It refuses a field that the route does not declare, a field with two values, and a body with any field where the route takes none. Peers are exempt, since they may run a later release.

**Test:** `tests/ops/test_understanding.py`, which walks the table of routes.

**Cost:** A program that sends a stray field now gets 400, as the manual has always said.
