# An action does what its dialog showed

## The problem

The dashboard sent the ledger's revision with each action, and the cluster refused it if another admin had changed the round since
([late changes](late-changes.md)). That missed all else that decides what an action does. A rollback that was confirmed for one
upload set aside six. A close that was confirmed as "held for your approval" was published, since the hold had been switched off.
With its node frozen, the page kept one model's buttons under another's name, and a discard threw away the wrong four uploads.

## Options

None was timed. They differ in what they refuse.

| Option | Outcome |
|---|---|
| Refuse if anything of the model has changed since the revision | Not built. Every upload would undo a close, so a busy round could never be closed from the page. |
| Compare in the page just before sending | Not built. It leaves a race, and fails just when the page has lost its node. |
| Let the open dialog follow the state | Not built. The text could change between reading and clicking. |
| **The request states what the dialog showed, and the write is guarded by it** | Shipped, as `rounds/review/preconditions.py`. |

| Action | States | Is not refused for |
|---|---|---|
| Close | The hold | Further uploads, or a deadline that closed the round first |
| Exclude | The hold, and whether enough uploads are left | The round's close. An exclusion races the publish, and a refusal would let the bad upload win. |
| Discard, roll back | The number of uploads | The round's close |
| Approve | The manifest, as before | |

The price was that while uploads poured in, a discard from the page kept being refused. So in an open round of 20 uploads or more, its
dialog [says that later ones go too](bugs/dashboard-discard-in-a-rush.md), and states no number.

## An approval needs a quorum

A publish stores its manifest on two nodes, which proves the quorum. An approval stores nothing, and the last node of three approved
a version. Counting leases is not enough, since a dead node keeps its own for 3 s. So the node asks its peers, and counts those that
answer. A frozen peer delays an approval by 2 s.

## Setting aside 10,000 uploads

The round's record listed the names of the sites that were set aside. At 58 Thai characters each, 10,000 passed etcd's 1.5 MiB.

| Option | Outcome |
|---|---|
| A key for each site | Not built. A transaction takes 128 writes, and an exclusion must be atomic. |
| A bit for each upload, in ledger order | Not built. A site is told in later rounds too, when that order is gone. |
| **A discard or rollback names nobody; an exclusion stores at most 16 bytes of each name, or of its digest** | Shipped. 50,000 exclusions fit, and more are refused with the advice to discard. |

An older node would count the uploads of a discarded round, so the ledger's format is 4. The other actions were already bounded:
enrolment and restores write in batches, and a line of the log names 100 sites at most.

## Nothing left to do is not success

A close of a published round skipped the check of the revision, since it can undo nothing. So a close that was confirmed after another admin's
discard answered "closed with 0 sites". Each action was then read for the same fault: does "nothing to write" mean that the sender has what it asked for?

| Action | With nothing to write | Now |
|---|---|---|
| Close, or drop | The round was discarded or rolled back | Refused. A close that may have landed first gets an error that is no refusal. |
| Exclude | The same | It still succeeds. Refusing it was tried, and broke the promise that a repeat succeeds: the upload is out, as was asked. |
| Approve, discard, roll back | The round ended in another way | They were refused already. |
| Forget a node | No node has that name | Refused, since a misspelt name left the real node in place. |
| Unpin, undrain, revoke, cap, delete | The state is the one asked for | They succeed. |

A discard was on record only in its version, so once that had expired a close answered "Version 1 is published" again. The publish now records a discard
for the model's life, as it did a rollback. Answering `forgotten` for every expired round was not built: it would fail the repeat of an honest close.

A close that was decided after a discard and arrived after its publish was told that it might have landed, which made a test fail under load.
It is now refused, since no change to the round came after it.

### The fault tests that this changed

| Before | After the change | Judgement | Now |
|---|---|---|---|
| `rollback_left_at_a_frozen_node` and `push_after_a_discard` closed the round to wait for it | They waited for the version | Weaker. No close met the rollback, so one that undid it would have passed. | They close, require `conflict`, and then wait with the same deadline. |
| Any `conflict` on a close was an unexpected error | The workload allowed it, if a rollback of that round had been tried and the round was not merged | Weaker. Any kind of conflict passed, and the close in `cap_after_the_upload` was not judged at all. | Every recorded close is judged, and only a conflict that names the discard or rollback can pass. |
| `test_nodes_that_came_and_went_unnoted_do_not_keep_a_model_from_resuming` forgot two nodes | It says `disk_lost=True` | As strict. The same keys are deleted, and the assertion is the same. | Unchanged |
