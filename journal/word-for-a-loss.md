# The operator's word for a loss

## The problem

`recover --from NAME` took a name as consent to whatever that candidate gave up at that moment. But the operator decides on a listing, and the command runs later, and again after a cut.
In between, [a name changed its meaning](bugs/cut-recover-takes-lagging-data.md), or [the first run's ledger went on](bugs/repeated-recover-drops-rounds.md). Both lost published versions with exit code 0, in 3 runs of 3.

## Options

Only the last was built. The others were judged by going through the cuts.

| Option | Verdict |
|---|---|
| Store the choice in each retirement mark, and have a repeat follow it | The first plan. It misses the time between the listing and the first run, in which a quorum can be lost too. The marks lie on disks that may be the next to fail, two commands can leave different ones, and an operator who has changed their mind needs a way to overrule them |
| Refuse every loss until it is confirmed with `--id`, as `--prune` does | Sound, but it breaks every program that takes a name from `--list` and passes it on |
| Put a digest of the listed losses in the name | A ledger that still serves adds to them every second, so the name would be stale before it was typed |
| **Let the name carry the decision** | Chosen. The command line is the one record that every repeat has |

## The rule

- A member's or a node's candidate that gives up nothing has a plain name, and that name never gives up anything known. If more has turned up since, it stands for the furthest candidate, or is refused.
- One that gives something up is listed with a mark, as in `ledger:a/9c01de+4f2a1c`. That is consent to lose what the listed ledgers have beyond that state.
  The mark is a digest of those ledgers' ids and of who did not answer. So a retirement leaves it valid, and a founding or a host's return ends it.
- A copy or a snapshot names a state by itself, so its plain name works until a ledger has been founded from it. After that it needs the mark. That also allows a second return to one snapshot, which used to do nothing.

Whether the new ledger works no longer decides what a repeat may drop. It decides only whether the repeat has anything to do.

## Tested

`tests/recovery/test_every_step.py` disturbs each of seven steps in three ways: it kills the command, restarts a member and a node, or pauses the command and then a member and a node.
It repeats the command, and checks every receipt so far. The members' own steps are cut in `tests/ledger/test_founding.py`, and SQLite's in `tests/recovery/test_one_machine.py`.
