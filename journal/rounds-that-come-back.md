# Every round that comes back is held

## The problem

A restore, or a recovery with a loss, puts a model back into a round whose version may be out. Three uploads came back, a fourth site had counted after the snapshot, and the round was published again.
Four times the first version less three times the second was the fourth site's update, to a relative error of 1e-7. It took one restore and a site that did not send again.

The code tried to work out when that mattered, and did so only for erased sites. It had four kinds of mark for that, and an invented hash for an upload that nobody had seen.
Each fix left a case: [a site that stays silent or was enrolled later](bugs/going-back-before-an-erased-upload.md), [one that is let back in and erased again](bugs/new-upload-ends-the-wait-for-good.md), and [a repeated decision](bugs/repeated-exclusion-after-a-rotation.md).
The fact that it needed, who counted in the version that was given up, is the very thing that a disaster destroys.

## The decision

`lineage.forked` records the round in `Round.returned`, for both ways of going back. That round's version is held as under `--hold`, no site may fetch it, and approving it takes `--accept-exposure`.
An earlier note rejected this because rounds must go on without an operator. But an operator runs the restore, and can give the option there.

- Its policy does not close it while a site that it asks can still upload. Otherwise `--close-at 3` would close it in the first second, and "wait for the missing site" would be no choice.
- Approving it while it is open ends the hold. An admin who knows that nothing was published need not come back at the close.
- A rollback that comes back merges nothing and gives the same manifest again, so the hold passes to the round after it.
- Any upload of a site that was erased since is now set aside. Before, one that might have been published stayed, and stopped the round.
- A ledger of 0.7.0 lacks the field, and its last fork names the round.

## Exceptions that were weighed

These were judged by reading, and none was built.

| Publish without a word if | Why not |
|---|---|
| It lacks no enrolled site | The first version may have closed without one of them. The difference then shows the site that was *added*. |
| It lacks none, and `min_sites` is all of them | The history that was given up may have enrolled a site or lowered the minimum. |
| The same cluster recorded the first version's sites, and they are the same | A site may have sent other work. If not, the version is identical, and the old uploads to the next round are valid again. |
| The same cluster recorded at the deletion that it had published nothing since | This is sound unless a standby cluster went on from the snapshot. It needs a fact that outlives the model and that each recovery must clear, and it does not help on empty disks, where most restores happen. |

## The rounds after the first

At first only one round was held. But the careful admin, who waits for the same sites, makes the same version again. The next round then starts where its lost twin did, and was published unasked with whoever came.

The table `reached` now has the highest version that sites may have of each model. A deletion writes it, and so does `going_back.steps`, from every ledger, note and snapshot that it unites. Each round up to that version is held.
A node that the recovery did not reach can bring a higher number later. At first that was only noted, and the lost rounds were published unasked. The node now holds them, unless the recovery accepted the exposure.
A restore does not do so for the other models of its snapshot, since a snapshot takes a held version as fetched once a site may fetch it.
A discard does not end this, since the rounds after it start from much the same weights as lost ones.

| Option, judged by reading | Why not |
|---|---|
| Stop holding once a version differs from its twin | A start that differs by one upload still gives a close estimate, and the twin's hash may be lost |
| Let an approval of the open round cover them all | The same command, run twice, would accept fifty rounds. They take `--round` with the last one's number |
| Let sites report what they have seen | One site could then hold any number of rounds, and a read would write |

## When nothing tells how far it came

Three leaks were left: a new cluster, a recovery while the one node that had seen the rounds was away, and a model that 0.7.0 had deleted. We had added a source of evidence for two of them, a returning node's note and a line of the log, and each left a case.
All three took "no later version is known" for "there is none". The missing fact was whether `reached` is a bound at all.

The table `followed` now says so. A deletion writes the model's `forks` there, which name its history, and so does a recovery that finds some candidate with every write. Any other recovery with a loss clears the table, and no snapshot has it.
A round whose forks do not begin that list is put back `open_ended`, and every later round is held until an admin approves `--round all`. A history that is still open-ended vouches for nothing when it is deleted. The reading of the old log is gone.

| Option | Outcome |
|---|---|
| Sites report the newest version that they have seen | Not built. It gives only another lower bound. A site is told to pull into a new folder after a restore, curl keeps no state, and the site that wants the difference need not speak. |
| End the hold once every enrolled site has reported | Not built. Of thousands some never answer, and sites that were enrolled in the lost history are not on the list. |
| Bound the lost rounds by the time since the snapshot | Not built. A round can close at any moment, and no promise rests on a clock. |
| **Hold without end, unless the end is on record** | Chosen. We had rejected it as a second decision. But the admin must approve the first round anyway, and one more option on that command settles it. |

Testing the earlier fix found one more leak. `returned` is 0 after `--accept-exposure`, and stayed 0 for the model's life, so a node that returned from a much later recovery held nothing. An acceptance now counts only if its fork is not in the lost history too.

What no cluster can know is that a standby went on from the same snapshot and left none of its own. The promises state that assumption. If it did leave one, its fork gives it away.

## Tests

`tests/rounds/test_returning.py` has the rules, and `tests/recovery/test_missing_uploads.py` goes back in five ways on real clusters.
Tests and fault harnesses that only pass through a restore now give the option. Tests of the old wait now check that the round is held, that the site is listed, and that a plain approval is refused.
Two tests went with the inference: that some erased sites cause no wait, and that excluding an erased site without an upload can be repeated. The approval's repeat is tested in its place.

Fifty scripts of earlier bugs that restore or recover were run again. Forty-one were right as they stood, and three gave no verdict for other reasons: two need an old release, and one gave none before.
Six restore on a new cluster and then wait for a version, so they now stop at the hold. Two of those, marked below, then report their old bug. A copy of each with `--accept-exposure` on its `restore` was right.

- `backup_drops_upload_never_merged`
- `old_clusters_snapshot_outranks_live_model`
- `restore_loses_upload_and_site_is_not_told`
- `waiting_site_misses_restore`
- `train_sits_out_restored_round` (reports its bug)
- `train_waits_for_ever_after_restore` (reports its bug)

No recorded fact could spare any of them, since a new cluster knows nothing of the history that was given up.

## All the scripts, after the last fixes to the hold

On `6c48ceee`, 323 of 339 scripts of earlier bugs were right as they stood. The other sixteen:

| Why | Scripts | What was done |
|---|---|---|
| They stop at the hold | The six above, and `wrong_copy_erases_uploads`, which reports its bug | A copy of each with `--accept-exposure` was right |
| They correct a score without `turn` | `backup_during_scoring_cannot_be_restored`, `late_score_replaces_later_one`, `idle_models_with_best_take_the_whole_loop` | A copy of each that sends a turn was right |
| It has a hook of its own, and does not allow it | `trl_wrappers_pile_up` | A copy that allows it was right |
| They need the programs of `b617721` or `41410cf`, which were not installed | `counted_upload_denied_after_upgrade`, `lost_upload_gets_receipt_after_upgrade`, `restore_resumed_after_upgrade_counts_twice` | Not run |
| They gave no verdict on `54fc1d94` either | `one_old_disk_revives_a_retired_ledger`, `random_head_passes_with_task_type` | Nothing |
