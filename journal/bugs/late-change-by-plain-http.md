# An admin's change by plain HTTP could undo a later one

**Found by:** a model-run check of the promises, and listed in the journal as open.

**How it showed:** A paused node held a revocation that had no revision, behind a connection that stayed open. It woke, and ended
the token that the admin had issued since.

**Cause:** Such a request was dated by when the node came to it.

**Fix:** A request with no revision is of unknown age. It is made only if no other change to its subject is on record, and no
model of its name has been deleted. Otherwise it gets 428 `revision_required`. One that has nothing to do passes, so a plain
repeat still works.

| Option | Why not |
|---|---|
| Demand a revision of every change | As certain, and it also ends programs that only enrol sites and close rounds. |
| Redirect to the same URL with a revision, which only a live caller follows | curl does not follow by default, and exits with 0: a revocation would fail in silence. |
| Date the request by the kernel's time of arrival | A paused machine or a proxy can hold it before that. |

**Test:** `test_a_change_of_unknown_age_is_made_only_if_it_can_undo_nothing` in `tests/ops/test_late_changes.py`.

**Cost:** A program that changes the same thing twice by plain HTTP must send `revision`.
