# A refusal of the ledger named sites to anyone

**Found by** a model-run test of the admin's tools.

**How it showed.** While nodes refused an old ledger, `/ready` and any route with a made-up token quoted the admin's last action, with its model and up to 100 sites.

**Cause.** One sentence served the log, the admin and everyone else.

**Fix.** A loss has two parts: what kind of fact is missing, and whose. The second goes only to the log and `/v1/status`. The key of a damaged fact is treated alike.

**Test.** `test_a_node_that_refuses_the_ledger_names_models_and_sites_only_to_the_admin` in `tests/ops/test_remembering.py`.

**Cost.** None.
