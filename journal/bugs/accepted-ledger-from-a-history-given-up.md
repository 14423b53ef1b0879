Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# A ledger from before a restore left its model with no version on any disk

**Found by:** a model's reading of the rules for accepting a ledger, and at the same time a model-run test of the operator's tools.

**How it showed:** The ledger was copied at version 3. A backup of version 1 was restored in place, and the model went on to another version 2, or 4. The copy was accepted.
The model stood at the copy's version 3, of which no node had a file, and the nodes erased the newer versions as unlisted. Only a backup could bring the model back.
The same followed an accepted ledger from which rounds had run past the second copy's version.

**Cause:** A model resumed from the note only if the copy's version had expired, and versions were compared by their numbers alone.

**Fix:** It also resumes, even at a lower number, if the note knows that the copy's history was given up and its newest version is gone. That is so after a deletion that the ledger lacks, since a deletion
removes every file. It is so after an acceptance that the ledger lacks, once that number has been made anew. The write that resumes the model replaces its newest version and drops the copy's entries. The copy's other versions, means and blobs
follow in batches. An acceptance also writes back the count of deletions, so a note from before the restore no longer moves the model, and the next copy is judged alike. A note from before another acceptance
leaves a resumed model that has a fork which it never saw.

The copy stands if nodes that have started since hold all of its newest version, or if it has accepted an upload. Where it stands above
the wrong history's newest version, those of its older versions that were made anew are no longer listed.

A copy from between the deletion and the restore had the nodes erase all of the model's files at once. Its mark of the deletion is now removed, so it merely lacks the model, and the files stay for ten minutes.

| Also weighed | Why not |
|---|---|
| Refuse such a copy | It may be the only one, and the other models need it |
| Clear the copy's facts before the decision | A node that turns out to hold the copy's version would be left with a mix of both histories |
| Give up the copy after any lost acceptance | Files above the wrong history's newest version are still on the disks, and the right copy works |

A copy from the cluster before a restore on empty disks is not mended in this way. To a node, that looks the same as joining the new cluster with a disk from the old one, where its note must not win.
Its files [are spared](wrong-copy-erases-versions.md) instead. This fix also caused [a race between nodes](stale-note-unlists-newest-versions.md).

**Test:** `test_a_copy_from_a_history_that_was_given_up_leaves_the_model_that_the_disks_have` and the six after it in `tests/rounds/test_resuming.py`.
`test_a_copy_from_before_a_restore_in_place_leaves_the_versions_that_were_made_since` in `tests/ops/test_remembering.py`.
A random test of the rules, with a model of the disks, left no version listed without its files in about 3,000 acceptances.

**Cost:** To undo a restore with a disk from before it, that node must start first, and hold the copy's own version. Files that outlast a deletion, because the restore began within a second, are not used.
