# Recovery, followed by the manual and attacked

A model that had not written [the design](named-history.md) followed the manual, read the old faults against the new tests, and tried to break the command.
The verdicts here are that model's.

## Following the manual

Three sites pushed through clients that lived across every recovery, and after each one a float64 export was compared with the mean of all confirmed uploads.
The error was 7.9e-8 to 8.3e-8 of the update. The runs had `up` on both ledgers (lost, rolled back, back to a backup and forward again, pruned), and
`cluster init` with TLS (two members emptied, growth from 1 to 3, a live host replaced, a host paused through a recovery).
A held version, a full disk, two commands at once and 20,000 enrolled sites were tried too. With those sites, of which three had uploaded, the command took 11 s on etcd.

With two hosts of three lost just after a publish, one piece of the newest version had no third copy yet. The command listed that file, `status` named the two nodes,
and no site could pull, so that run has no comparison.

## What was wrong

| Fault | Cause and mend |
|---|---|
| "Nothing was lost", while a revocation was | Two readable members of three counted as proof, though one was rolled back and both were waiting for the third. A majority now counts only if it was seen to commit a write. Otherwise it takes every voter |
| An unreachable only member needed no `--lost` | The old seats were known only from members' data, and no member that answered had any |
| Replacing an only member founded the ledger on the old seat | The first `ledger.toml` by name was the replaced host's. `hosts.json` now says which hosts there are |
| Another file of the same name was "founded from already", and an etcd snapshot could be hidden by its member's own data | A name does not identify a file's content. The founding now records the position too, and only equal twins are dropped |
| All of 0.6.0's ledgers passed for equal, and only the first node's old note was listed | They have no position, and every history includes none. They are now compared by their facts |
| Uploads that were confirmed after the listing were given up without a word | The losses are now named again, from the second survey |
| Twenty closes hid a revocation in the listing, and each earlier ledger repeated the lines | Closes are only counted, and a candidate is compared only with the end of each history |
| A late `?revision=` of the old ledger undid a change in the new one, once that had counted as far | Each ledger shows its revisions in a later range |
| One unreadable note under `left/` made its node unreachable, unprunable, and unable to join the next ledger | It is listed as unreadable. Only the note that is being left must be read |
| Carrying revocations over took time quadratic in the sites | Each step searched all sites again |
| `--prune` deleted, unseen, what only a returning node had | It now lists what the ledger lacks, and needs an `--id` as `model delete` does. A plain flag would also cover a node that returns after the listing. Left versions whose numbers the ledger no longer kept were not named at all, and are now told by `Round.forks` |
| A full disk gave SQLite's traceback | It is a plain error, and the command is run again |

Each kept upload also took a write of its own in the new ledger. With the default retention that is, by count, three of every four writes, so blobs now go in batches.

A wrong guess was that holders would be misread because incarnations are revisions. The ledger stores only the holders' names.

## The old faults

"Ported" means that the script ran with its steps and its verdict as they were, but with `cluster found`, `recover` and `site confirm` in place of the withdrawn options.

| Fault | Verdict |
|---|---|
| `follower_undoes_right_copy`, `wrong_copy_erases_uploads`, `late_node_revokes`, `accept_ledger_order` | Right, ported |
| `second_accept_forgets`, `full_disks_forget_revocation` | Right, ported, each in both its forms |
| `accepted_ledger_forgets_deletion` | Right, ported, when the command chooses. Forcing the older copy with `--from` gives a version whose files the deletion erased, as the listing warns |
| `unread_note_ends_sparing` | Right, ported, though a restart no longer reads that note. `cannot_make_out_its_notes` is stricter, since every read fails |
| `rolled_back_past_recovery` | Right, ported. Its test is looser, since it does not make the old log the longer one |
| `replace_costs_quorum`, `drain_deletes_only_good_copy` | Right, with `cluster found` added |
| `recover_repeated` | `two_hosts_of_three` is stricter: five cuts, and then three voters and the same state |
| `sqlite_put_back_while_running` | Right by its script |
| `test_witness` | The new one is stricter, with four kinds of change for two. It lacks a forgotten node that starts again, which no longer differs from any start |
| `test_resuming`, `test_resuming_at_once` | Most cases were orders of merging, which no longer happens. A merge under way had no successor, and now has `a_merge_that_was_under_way` |
| Their revocations of a token that only another history has, or that an earlier release left unmarked | Looser: such a token is no longer ended by itself. Every site is locked until the admin confirms the list |
| `test_going_back`, `test_remembering` | As strict where they concern the ledger. The lost change is now named by `recover --list`, and not by `status` |
| `faults/stories.py`, `independent/walk.py` | As strict, with the same faults and checks. They confirm the sites even when nothing locked them |
| `faults/test_storage.py`, `faults/test_deletion.py`, `simulation/ledger.py` | As strict: only what they wait for, and the new guard, changed |

## Open at the time

The gaps that the design left on purpose remain. So does a false `--lost`, which no command can detect, and `disk_bytes` does not count `left/`.
A node with an empty disk that starts on a rolled-back ledger writes to it, so the command sees two histories and asks for `--from`.
