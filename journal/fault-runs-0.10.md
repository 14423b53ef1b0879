# Fault runs of 0.10.0

The promises were checked again by someone who wrote none of this release. All runs shared a machine with the test suite.

## The promises

The seven promises and their assumptions read as in 0.9.0. One row of the failures is stronger, since a member that was shut down in order no longer waits for a dead one.
One asks more of an admin: a rollback gives up a version whose fold is lost only with `--give-up`.

## Three gaps in the checks of folds

| Gap | Now | The corruptions that it notices |
|---|---|---|
| The load rested during every repair. | After a run's last fault it does not. Version 0 and a pinned version must get three good copies in 150 s. | A missing copy, a damaged one, one node read twice, no copy read, and rounds that stop |
| A run with spills was *untried* if no start had been read both before and after its fold. | It fails. The test of the check stalls the first fold until a site has pulled, so it needs no luck. | No pull in a fold, and none after it |
| The checker went on if the newcomer's pull failed. | The export is repeated with it, and a version that was pulled in its fold and never after it is a violation. | The same, and a start that differs |

The product passed all three. We had expected third copies to use their whole 120 s beside rounds with no pause, but they were there within 8 s of the check's start.
The load still rests between faults, since each round brings new blobs that lack a third copy.

## Whether the loads reach the new paths

| Path | How it is reached |
|---|---|
| Workers that judge uploads | By every load. `large` killed the workers only in merges, and now does so during uploads too. |
| Seat moves | `etcd-moving`. Pledges have two faults of their own in `etcd-3`, which were not run again here. |
| Guided patches | 14 of 38 versions of a folded load had one, with the defaults. The verdict now counts them. |
| Syndromes | No load with a large shard had a site that missed rounds. The folded loads now have one. Lags of 2, 3 and 5 rounds still went by patches, so it lags by 7, and 9 shards then came by a syndrome and 9 got their history. |
| Uploads that are sent on | Never on real nodes, where no upload waited for its check. The patch `send_uploads_on` forces it in the simulator, 61 times in 10 seeds. |
| Third copies that wait for the disks | Only in `simulation/test_batches.py`. We did not count whether a run here held one back for that cause. |

## Runs that passed

| Run | Commit | Versions | Acknowledged uploads |
|---|---|---|---|
| `folds.sh 3201`, 15 of its 16 runs, before the three gaps were closed | `f89cd71a` | 562 | 2,615 |
| `large`, seed 3302, whose source was updated while it ran | about `4b95231e` | 27 | 130 |
| `etcd-moving`, seed 3101 | `4b95231e` | 109 | 1,039 |
| `mixed.sh 3401`, 2 of its 3 runs | `22338089` | 158 | 2,986 |
| `walk`, `plain` and `governed`, seed 3501 | `08edaa29` | 81 | 850 |
| `empty_disks_in_folds` on etcd, seed 3502 | `08edaa29` | 38 | 179 |
| 80 simulated seeds with folds from 32000 and 32200, the second half with shards and guided patches | `4b95231e` | 512 | 1,293 |
| 30 from 33000, with uploads sent on | `08edaa29` | 197 | 487 |

On real processes the worst export was off by 6.1e-8, and the worst start by 0.97 units.

Of 95 scripts of earlier bugs, on losses, privacy, access and the ledger, 91 were right as they stood. Three were right in [the copies that they need](rounds-that-come-back.md).
`one_old_disk_revives_a_retired_ledger` gives no verdict, as before.

## Runs that failed

None showed a wrong answer. A run that is stuck cannot read its last rounds, so their uploads are unchecked.

**A standby that held a seat could not be replaced.** `etcd-moving` found that with seed 3101 at `f89cd71a`. It was mended in `4b95231e`, and that seed passes there.

**A node ended without a word, and the cause is not known.** It was in the run `ledger-file` of `folds.sh 3201`, on SQLite, three seconds after a lossless recovery had started it, and just after it had published a version.
Its log has no error, and the kernel's has no segmentation fault. A bus error, a kill and an order to stop would all look like that. The other two nodes published the next version, and nothing restarts a node of `up`, so the check waited in vain for third copies.
Twelve more recoveries under that load did not repeat it. The checked nodes now log a crash and an orderly end, so the next case will say which it was.

**`recover` would not choose a candidate, and the cause is not known.** In the run `disks` of `mixed.sh 3401`, all three members were killed in a merge and rolled back under running nodes.
It said that no candidate has all that the others have, and asked for `--from`. That is safe, and the fault is beyond what the promises cover, but the check demands that it choose.
Our guess is that a node had the answer to a write which no watch had yet shown, as in [an earlier bug](bugs/last-note-lacks-a-receipt.md). Then no copy has that write, and the refusal is right.
The disks went with the run, and five more such rollbacks did not repeat it. The check is as strict as it was, and now prints the candidates after a refusal.

## The fault tests that this release changed

| Test | Finding |
|---|---|
| The model of the members | It was rewritten. For its three earlier scopes it reaches the same 10,928, 35,117 and 12,675 states. |
| The checker's downloads | Stricter: each kind of file must match one manifest, where either would do. |
| A host that is replaced by a recovery | The case in which that host is itself dead was dropped, and is back. Its peers now reboot, or no recovery would be needed. |
| A majority that was given up | It waits for the restarted member before it lists the candidates. Its assertions are the same. |
| `walk.py` | It follows the manual, which needs no recovery for a new host. It compares hashes, where it took the command's word. |
| `governed.py` | A frozen node's late change has a value that nodes accept, without which it would prove nothing. |
| Rollbacks out of a lost fold | They give `--give-up`, and a pinned version must be refused. |
| Upgrades | They gain 0.9.0, also in mid-fold. The older releases have the same assertions. |
