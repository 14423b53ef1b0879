# A node that was cut off served an erased site's receipt

- **Found by** a model-run check of the clients' record.
- **How it showed.** For 30 s after `site erase`, a node without a link to the ledger gave admins a version's receipts with that site's name.
- **Cause.** A version's files are served from the node's own view, since they never change. But an erasure rewrites the receipts.
- **Fix.** A node brings its view up to date before it serves receipts, as it does for a round's report.
- **Cost.** One round trip to the ledger for each read of receipts, and a node that is cut off no longer serves them.
- **Test.** `test_the_receipt_of_an_erased_site_is_not_served` in `tests/simulation/test_old_views.py`.
