Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# A node with an older note unlisted the newest versions while another resumed them

**Found by:** a model-run test of backups and accepted ledgers.

**How it showed:** One node died at version 11, and the others went on to 15. All accepted the ledger's only copy at once. In 6 of 25 tries with 224 matrices, the model resumed at 15 and
files of versions 13 to 15 were deleted from every disk. With a pause at the right moment the model stood at a version that the ledger did not list, and no node could start.

**Cause:** The fix for [a history that was given up](accepted-ledger-from-a-history-given-up.md) has a node clear what its note lacks, once it has resumed the model. That included what a node with a newer note
had just listed. The second node then decided without looking again.

**Fix:** A node resumes a model only from a view that has every fact of its note, and otherwise begins again. A guard cannot see a deletion between that view and the write, so each write that unlists
something also rewrites the policy, which the decision watches. A node clears each key once, and no more after a newer decision, so the newest note wins.

The new test found a second race. After a restore that the copy lacked, the count of deletions was written last. An older note that came in between took the newer one's version for one from before the restore,
and put the model back. The decision now writes the count.

| Also weighed | Why not |
|---|---|
| List again after the decision | The ledger would name a version that it lacks meanwhile, and for good after a kill |
| Rewrite the model's own key | Its revision tells a node whether it saw the round open |

**Test:** `tests/rounds/test_resuming_at_once.py` runs three nodes' steps in 400 random interleavings, with kills. It fails without any one of the three changes.

**Cost:** None that shows: a node may go through its steps once more for each older note.
