# A clock that was behind failed TLS, and the error blamed the CA

**Found by:** A lead from a model-run test of the nodes.

**How it showed:** Under `faketime -3d`, a site was told to give `--ca`, and a node never reached its ledger. The promises allow any number of wrong clocks.

**Cause:** Certificates began two days before they were made.

**Fix:** They begin in 1970. A site at 50 years back and a node at 3 days back then worked with a cluster on etcd. Where a certificate is outside its dates all the same, a site's
error and that of a node or member that calls the ledger say what the machine's clock reads. A member at first dropped that error, and took the others for silent,
as a model-run test of this fix found. It now logs it once.

**Test:** `tests/deploy/test_certificate_dates.py`.

**Cost:** None. Older certificates keep their dates until `cluster renew`, and a clock that is past their end still fails. `cluster init` or `renew` on a machine whose clock is over ten years behind makes certificates that have expired.
