# After a restore, a private site spent a second budget or sent no noise

**Found by:** model-run tests of the sites' clients and of the known suspects.

**How it showed:** The cluster was restored from before a private site's first upload, and told the site to use a new folder. There `train
--epsilon` began a second budget on the same records, and plain `train` uploaded them without noise. With `--budget`, plain `train` did so
in the old folder too.

**Cause:** Without the budget's file, only the cluster was asked. The machine kept its count under the budget's id, which only that file
has. The folder's mark was never read, and a plain run deleted it.

**Fix:** The machine also keeps the count under the model's id and the site's name. It bars a new budget, a plain run and a score, until
`--new-records` is given. The folder's mark bars a plain run once a budget was opened there. It is first written as an intent, since a
private run that was refused at its start must bar nothing.

**Test:** `test_a_sites_own_marks_outrank_a_restored_cluster` in `tests/train/test_spending.py`.

**Cost:** A budget of an earlier release gets the new count when it is next opened. Such a release's mark cannot show whether a budget was
opened, so it always bars a plain run.
