# A rollback gave up a version whose fold would have ended

**Found by:** a model-run test of [keeping data beside a fold](../keeping-folds.md).

**How it showed:** Every copy of an upload was lost, but the nodes still had its sums. A rollback then raced the fold, and deleted the version if it won, even a pinned one. The command said nothing of that.
And a fold that kept failing with all its inputs stopped the model for good, since a rollback waited for it.

**Cause:** The rollback inferred from the ledger's copies whether the fold could end. The ledger knows neither the sums in a node's memory nor a fault in the arithmetic, so the inference was wrong both ways.

**Fix:** The fact is the admin's decision, and the request now carries it: `--give-up` with the version's number. Without it a rollback waits, whatever seems lost. Its close makes the nodes fold at once, so a fold that can end does.
With it the rollback goes on, whatever the cause. `status` prints that command for a fold that is stuck or failing, and the command says what became of the version. A pin and a giving up guard each other's keys, so only the first lands.

| Option | Outcome |
|---|---|
| Have each node record which sums it holds | Not built. Any of them can give way to other work at any moment, and it leaves a failing fold without a way out. |
| Give up once a node has reported a failure | Not built. A full disk is reported too, and a fold that kills its node reports nothing. |
| Give up after a time | Not built. A slow fold would lose a version. |
| A switch without the number | Not built. A command that is repeated later would give up a later version. |

**Test:** `test_a_rollback_keeps_a_version_whose_upload_is_lost_and_whose_fold_ends_from_its_sums` and `test_a_fold_that_keeps_failing_with_all_its_inputs_can_be_given_up` in `tests/simulation/test_keeping_folds.py`.

**Cost:** A program that rolled back out of a lost fold must now name the version, or it waits. An admin can give up a version whose holders are only down, which took `nodes forget --disk-lost` before.

**Found later:** After a recovery from a copy that was older than the giving up, `status` advised a rollback although the version's own pieces were gone, and that rollback waited for them. It now advises one only if it could be published.
