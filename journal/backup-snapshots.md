# Backups as snapshots

## The problem

Up to 0.6.0 a folder held one backup, and each run replaced it. So each run had to decide whether the cluster had lost anything that the folder held.
[That decision](replacing-a-backup.md) took 336 lines, which read the admin log's prose, and it still had a known loss and a known false refusal.
Each run also read and hashed every old blob, and the folder needed `flock`, renames and maps, which an object store lacks.

A run now adds a snapshot and decides nothing. Two decisions are left, and a wrong "no" costs nothing in either: which snapshot a restore takes by default,
and which ones `prune --keep` may delete. The options below were weighed by reasoning, and only the chosen ones were built.

## Descent

| Evidence | Verdict |
|---|---|
| The snapshots' times, or a counter in the folder | A nightly job that meets an empty or rolled-back cluster would make the newest snapshot |
| The ledger's position alone | Right for the default restore. But a model that is deleted and restored goes back while the ledger goes on, so a prune would delete the last copy of its later versions. And a cluster on empty disks would for ever be a rival of the one that it replaces |
| A pointer from each restore to its snapshot | The chain breaks when that snapshot is pruned, or lies in another folder |
| The position, and for each model the lineages of its last four lives | Chosen. The restore writes them, which is when they are known |

An earlier release's snapshot has no position. It gets a history of its own as it is read, so a cluster that was restored from it descends from it provably.
A cluster that was upgraded in place does not. For the default restore it counts as later if versions, hashes and forks do not contradict that, or every
upgraded folder would need `--snapshot`. That guess is wrong if all of that cluster's disks were rolled back under the earlier release. It deletes nothing, since `--keep` does not use it.

## A prune beside a backup

| Option | Verdict |
|---|---|
| A lock object that expires | Safety would rest on clocks, and a paused prune outlives any limit |
| A lock object that does not | One killed prune stops every nightly backup until an operator comes |
| The backup checks its blobs again after writing its snapshot | Not enough alone: the prune may delete just after the check |
| Each side announces, then reads the other's; a condemned blob is copied under another name | Chosen. Nobody waits, and no clock is read |

The price is that a killed prune leaves its list in `condemned/` for good, about 100 bytes a blob, since nothing can tell it from a paused one.
`tests/ops/test_pruning.py` pauses each side before each of its calls to the store, in all pairs and both orders.
It fails without any one of the three steps. At first it passed without the backup's second look, because the hint in `unfinished` hid the race; it now runs without that hint.

A store takes and gives whole objects. Streams would save memory, but need a bridge between the event loop and a blocking client.

## Cost

Seconds for a model of 1 GiB on one node, in the page cache of a busy machine. Three runs of each, alternately, with the command's start.

| | First backup | With nothing new | Check | Restore |
|---|---|---|---|---|
| 0.6.0 | 3.3 to 3.7 | 1.1 to 1.2 | 1.0 to 1.3 | 3.4 to 3.9 |
| Snapshots | 3.2 to 4.5 | 0.6 to 0.8 | 0.9 to 1.4 | 3.2 to 4.4 |

The client's CPU time rose from 2.3 to 2.9 s for a first backup, and from 1.6 to 2.4 s for a restore, which now hashes each blob again as it sends it.

## Tokens

0.6.0 had four kinds of marks, and a list in each enrolment, to work out which token was the later one. One set that only grows is left, which snapshots carry.
A restore trusts it only if the ledger descends from the snapshot, and otherwise locks the sites. Locking after every restore would be simpler still, but would
stop the sites after each rollback of one model, where the ledger does know everything.

A plain set of hashes misses one case. A restore of an older snapshot takes a site's newest token away, the admin then revokes the site, and a newer snapshot is restored.
The revocation never saw that token's hash. So it also adds a member that stands for all the site's tokens of earlier lives.

## Raising the format

A new node raises it once no older node holds a lease. Waiting until every member has been upgraded, as 0.3.0 did, would also protect older nodes that are all down at that moment.
But a node of this release cannot serve an older format, so one dead member would leave no node that could run `nodes forget`.

## Where the old tests' faults went

"Refused, and the folder is unchanged" became "the snapshot is unchanged, `--keep` spares it, it restores whole, and the default restore does not pass over it for a rival".

| Old test or script | New test |
|---|---|
| `test_restoring.py`: the tests of `superseding.lacks` on lost changes, uploads and versions | `test_snapshots.py`: `..._with_a_change_that_the_cluster_has_lost_is_never_pruned`, `test_after_any_restores_...` |
| The same, for histories of earlier releases, with two expected failures | `test_an_earlier_releases_snapshot_is_pruned_only_by_name` |
| The same, for a backup that must go on after a restore | `test_after_any_restores_...`, `test_a_backup_goes_on_from_a_cluster_that_was_restored_from_it` |
| `test_so_does_one_that_an_earlier_release_has_ended`, `test_and_one_that_...` | `test_an_earlier_releases_snapshot_locks_the_sites_...`. The token is locked with the others, and no longer singled out |
| The expected failure on empty disks; `restore_readmits_leaver` | `test_a_restore_on_empty_disks_locks_...`, `test_sites_are_locked_after_a_restore_on_empty_disks_...` |
| `backup_drops_upload_never_merged`, `backup_overwritten_after_restore_in_place`, `test_an_upload_that_no_version_has_...`, `test_a_restore_adds_no_log_lines_...`, `test_a_cluster_that_went_back_does_not_overwrite_...`, `test_another_history_that_has_gone_further_...` | `test_a_cluster_that_went_back_takes_nothing_from_a_newer_snapshot` |
| `backup_stops_at_unreadable_file`, `test_a_file_with_a_bad_sector_is_fetched_again` | `test_a_blob_that_a_check_finds_damaged_is_copied_again` |
| `backup_saves_nothing_when_holders_just_died` | `test_all_else_is_saved_if_an_upload_is_lost_...` (a check now finds the folder's damage first), `test_all_else_is_saved_if_the_holders_of_an_upload_have_just_died` |
| `check_fails_beside_a_backup`, `test_a_backup_waits_for_whoever_reads_the_folder` | `test_a_check_beside_a_backup_and_a_prune_finds_no_damage` |
| `cut_backup_fills_its_disk_for_good` | `test_what_a_cut_run_left_is_deleted_before_room_is_asked_for` |
| `waiting_site_misses_restore`, `train_waits_for_ever_after_restore`, `lost_upload_gets_receipt_after_upgrade` | They restore on empty disks, and pass once `site confirm` follows the restore. A running `train` sat out a lock of 45 s |

## An independent reading

A model that had not written the change compared each removed or changed test with its successor, and ran the scripts.

| Fault | Verdict |
|---|---|
| A backup erases a change, an upload or a version that the cluster has lost | As strict. The new tests cover the same five changes and two more, and the same three ways of losing them. The random histories keep their seeds and faults, and have lost their one excuse |
| The same, between histories that an earlier release forked | As strict for the loss, since no guess deletes such a snapshot. Looser for the default restore, which takes the running cluster's newer snapshot if no kept hash or listed fork contradicts it |
| A backup is refused wrongly | It cannot happen. The tests check that such a folder has one newest snapshot, and can be pruned |
| A token that a release before 0.6.0 ended is revived | Looser, by design. It is locked, but the list shows it as valid, so an admin who confirms without looking revives it. One that 0.6.0 ended stayed dead in a real upgrade |
| A damaged blob in the folder is copied again | Looser, by design: only after a check. It covers four kinds of damage where there were two |
| A check beside a backup | Stricter: every interleaving, where the old test only saw a lock |
| A restore beside a backup | It had no successor. It is now `test_a_restore_beside_a_backup_is_whole_...` |
| What a cut run left; a lost upload or version; a deleted model; an empty cluster; a damaged index | As strict |
| `faults/archivist.py` | Stricter: no snapshot may change, and each is still compared with the one before in its history |
| `independent/archive.py` | As strict, and the folder is now pruned between its checked states |

Nine scripts on backups and audits are right as they stand, and so are two that need an earlier release.
Three that read `backup.json` are right once they read `snapshots/`; for `backup_overwritten_after_restore_in_place` that is the older snapshot, after a prune to one.
`backup_stops_at_unreadable_file` then proves little, since a run no longer reads the file, so its test carries it.
`lost_upload_gets_receipt_after_upgrade` needs `site confirm`. So does `backup_drops_upload_never_merged`, one of the nine, since the first fix below.
`full_disks_forget_revocation` is right with `cluster found`, and with `recover` for `--accept-ledger`.

Two backups, two prunes and a check shared a folder for 100 s of rounds: 241 runs ended well, 9 were killed, and three restores at once then gave the same manifest.
That found nothing. Reading the code found these, and each has a test that failed:

| Fault | Cause | Fix |
|---|---|---|
| A restored round was published while its sites were locked, without those that had to push again. That gives their updates away | Its time began at the restore | No deadline runs under the lock, and the confirmation opens the round anew |
| `backup --forget` erased a deleted model that had been restored, from the new snapshot too, and reported it as saved | The folder's word that it was deleted counted even against the cluster's | A model that the cluster has is refused |
| Two prunes beside a backup that then failed left no snapshot at all | One prune kept only the new snapshot, which the run took back because the other had condemned a blob | A prune counts no snapshot with a condemned blob, and a run takes one back only after writing its successor |
| After a move to a new cluster, a prune turned a spared snapshot into a rival, so the default restore was refused | Only the snapshot that was restored linked the two | A prune keeps that link. Taking descent from one restored model would cost no disk, but a partial restore would then hide the other models |

One thing was left. If another program has filled the disk to the last block, a prune may not be able to write its list. It says so, and a few kilobytes let it go on.
