# History has a name, and there is one way back

## The problem

0.6.0 worked out afterwards whether one ledger descended from another. It had nine kinds of evidence, the admin log's prose among them, and with
`--accept-ledger` every node merged its own note into the older ledger, at once and in any order ([the witness](proving-descent.md), [the notes](going-back.md)).
42 bug reports cite the tests of that code, the README listed two losses that were still open, and four more were found after the release.
Each fix had added one more kind of evidence. That design is `rounds/resuming.py` and its neighbours at `1e64b1e`.

## Naming a position

| Option | Verdict |
|---|---|
| One list of (id, first revision), as PostgreSQL's timelines, appended whenever a node takes up a ledger | The first plan. An expiring lease takes a revision with no node involved, so a rolled-back ledger can pass a position before the next entry is written. The entry would have to state the exact last fact, and a guard for that never holds under load. It also needs an entry at every reconnection |
| A hash chain over all writes | Every write would conflict with every other |
| **Each writer's run of writes is a stretch, and each transaction also writes its stretch's key** | Chosen. The key's revision is how far the stretch has come. Beginning one costs nothing, leases do not count, and deletions do |

Every write is guarded by the last position that its node has seen. So a swapped ledger cannot take even one write from a node that knows better,
where 0.6.0 noticed afterwards. A write whose outcome is unknown ends the stretch, since later writes could not be guarded by it.

At first we left two gaps on purpose. Closing them showed a third.

| Gap | Options | Chosen | Test |
|---|---|---|---|
| A node's writes in flight did not guard each other, so a swap between two could hide the first | A stretch for each write in flight, at up to 64 times the keys and guards; one write in flight | One in flight. Those that wait [share a transaction](upload-batches.md), so it is cheaper too. | `a_swap_between_two_writes` |
| A node kept only the later of what it had seen and what it had written. A write that landed in a swapped ledger could hide a fact that the watch had brought meanwhile | Wait for the view to show each write; keep both positions | Both, as guards and in the witness. Waiting would let a lagging watch hold up every write. | `a_swap_during_a_write` |
| The ledger kept 10,000 stretches, and a node that was away for all of them took it on trust | Keep all; refuse such a node, against promise 7; record how far each witness has come | The record, `saved/NAME`, which a node writes only once stretches are kept for its sake. Nothing that a member's witness may name is trimmed. | `long_away`, `can_no_longer_be_checked` |

So the lineage grows while a member is away, until it returns or is forgotten. A trimmed position now passes only if the ledger records that the same node has saved a later one,
as when its disk was rolled back. A forgotten node with such a position is refused, and a recovery no longer counts a copy or a backup with one as an ancestor.

| 100 uploads in 10 s to 8 nodes, one run each (`code/witness_writes.py`) | Transactions | Keys | Bytes |
|---|---|---|---|
| 0.6.0 | 518 | 618 | 228,603 |
| Now | 206 | 504 | 217,432 |

200 of the transactions are the accepts and the third copies. The rest were the old witness's, four a second for each node.

## The note

A note is now the whole ledger, as keys, values and revisions, so recovery need not know what the facts mean. It does know three things: that ended tokens are a set,
that an open round gets its time again, and that sites learn of a fork through `Round.forks`.

After each save a node rests a second for every 2 MiB. With 150,000 facts (49 MB), listing them took 7 ms on the loop, and the save 0.5 CPU s on a thread.
The longest pause of another thread was 0.11 to 0.17 s, on a busy machine. That pace took about 2% of a core on every node, and left such a note 25 s behind.
So changes are now appended to `note.log` four times a second, each as a note of its own that names the position before it. The note is saved whole once uploads have doubled it,
or at the old pace after any other change. If the log cannot be written, as on a full disk, the whole note is saved in its reserved room.
A running node answers a recovery from memory, and one that stops saves first, so only a killed node's note lags. Its witness then shows that.

## The command

- **The old ledger is stopped twice.** Each node that answers promises durably never to use it, and so does each member. If most members are unreachable, nothing can stop them,
  so the operator must name them with `--lost`. A node that has taken the new ledger never goes back.
- **It surveys again after that,** since the old ledger takes writes until then. At first `--from` meant that member's data in the second survey too, though it may have fallen behind in between.
  A choice that gave up nothing now takes whatever is furthest.
- **The facts are copied one revision at a time,** because their order carries meaning. 10,000 revisions took 32 s on etcd, on a busy machine. Blobs have no order, and go 100 at a time. `etcdctl snapshot restore` would be faster, but cannot
  start from a note. Revisions begin again, so nodes start afresh rather than reason about old numbers.
- **Files are kept by hard links** under `left/`. A set of spared blobs would have needed a check in the sweep, the purge, the shedding and the reclaiming, and two of the four late bugs were holes in such a check.
- **Any recovery that is not shown to be lossless locks the sites out.** The union of ended tokens is not enough: a revocation in one history cannot end a token that only the other has.

One wrong guess: nodes with empty disks take the new, empty ledger for a new cluster's, and usually win the race with the command. So the first write takes the ledger from them.
A test then found such a node refusing the new ledger for ever, since it remembered its own write and not yet the ledger's id.

Earlier releases' `witness.json`, `models.json` and log lines are read once, in `rounds/archive/migration.py`. An old witness is compared by its facts alone, so it misses a rollback
that the ledger has already moved past.

## Where the old tests' faults went

New tests are in `tests/recovery/` unless a folder is named, and are given by a part of their names.

| Fault, and its old test or script | New test |
|---|---|
| A copy older than the kept versions, or than a revocation (`test_going_back`; `test_resuming`'s pins, policies, expired uploads and merges under way) | `older_than_the_kept_versions` |
| Nodes accept in any order or at once (`test_resuming_at_once`, `accept_ledger_order`, `follower_undoes_right_copy`) | `in_whatever_order`, `while_there_is_a_doubt`, `two_recoveries_at_once` |
| A late node undoes uploads or revokes new tokens (`test_resuming`, `test_remembering`, `late_node_revokes`) | `a_node_that_was_away` |
| A wrong copy, then the right one (`test_resuming`, `second_accept_forgets`, `wrong_copy_erases_uploads`) | `a_wrong_choice_can_be_undone` |
| Copies from around a deletion and a restore, or from another cluster (`test_remembering`, `accepted_ledger_forgets_deletion`) | `copies_from_around_a_deletion` |
| An unreadable note ends the sparing (`unread_note_ends_sparing`) | `cannot_make_out_its_notes` |
| Ended tokens of a deleted model, or of many sites (`test_resuming`) | `tokens_that_ended_in_any_candidate` |
| A rolled-back ledger has moved on (`test_witness`, `test_rules`, `test_deleting`) | `rounds/test_witness.py`, `rolled_back_under_running_nodes`, `store/test_mirror.py` |
| A recovery is cut and repeated (`recover_repeated`) | `that_is_killed`, `two_hosts_of_three` |
| A member is rolled back to before a recovery (`rolled_back_past_recovery`) | `members_that_were_all_rolled_back` |
| A live host is replaced while another member is dead (`replace_costs_quorum`) | `replaced_under_a_new_name` |
| Full disks forget a revocation (`full_disks_forget_revocation`) | Unchanged: `ops/test_remembering.py`'s `needs_no_new_room` and `cannot_save` |

The tests that sparing *ends* when a model moves on, or after ten minutes on a full disk, have no successor: it now ends only at `--prune`.
[A second reading](recovery-tested.md) has a verdict on each pair, and the faults that it found.
