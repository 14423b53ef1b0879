Superseded by [one lasting record for each site](../site-identity.md), which keeps a site's newest cap and `epsilon`.

# A restore dropped a site's later cap or epsilon that was set elsewhere

- **Found by** a model-run test of the operator's tools.
- **How it showed.** After a snapshot, a site got its own `epsilon` and cap from 0.7.0, or at another model from which it was then taken over. The model was deleted and restored, and the site's push without noise was accepted.
- **Cause.** Only `site cap` and `site set` wrote the key that outlives the model.
- **Fix.** A take-over writes it too, and a deletion first writes each one that is missing or outdated. To write them at a node's start [took too long](start-with-many-capped-sites.md).
- **Cost.** A take-over moves 16 sites in one write, and no longer 20. A model that 0.7.0 has already deleted left no such record.
- **Tests.** `test_a_restore_keeps_a_later_cap_that_a_site_has_brought_from_another_model` in `tests/recovery/test_safeguards.py`, and `test_a_restore_keeps_a_later_cap_that_0_7_0_has_set` in `tests/upgrade/test_recovering.py`.
