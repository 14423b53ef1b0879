# One lasting record for each site

## The problem

A site was a name inside a model. A deletion took its token away, and a restore put an older one back. Three places then inferred what had happened since,
from twelve kinds of mark in one set of digests, from positions in the ledger, and from the words of the log. Seven open bugs came from that, and most were made by the fix of another.

No test searched this ground, so the first step was [a random walk](../tests/rounds/walks.py) of an admin's commands on the real rules, against a naive model.
On the old rules, 308 of 1,000 walks failed:

| The first disagreement | Walks |
|---|---|
| A site's newest token was shut out | 167 |
| Sites were locked though the ledger knew everything | 76 |
| A token that had ended worked again | 15 |
| One that had expired worked again | 11 |
| A command was refused or allowed against the model, or a cap had changed | 39 |

Most of the first two rows were the old design, and no slip. That run also left out the client's reading of the log, which may have caught some of the third. The shortest walk of the fourth row is
a lifetime that is set, a rebuilt cluster, a recovery, a restore and `site confirm`.

## The design

`identity/ID` has a site's token, its home, its cap and `epsilon`, the models that have shut it out, and a list of events. Nothing deletes it or puts it back.
The dates of a model's tokens moved from its name to its id, and last in the same way. [going_back.py](../src/exactmerge/rounds/archive/going_back.py) merges what any ledger, note or snapshot knows,
and a restore, a recovery, a returning node and the upgrade all take its steps. Each step decides anew, so a revocation may land between two of them.

| Question | Tried or weighed | Chosen |
|---|---|---|
| Where does a request find the token? | A join of the enrolment and the record, in the view | The enrolment keeps a copy, and one function writes both. No reader and no guard of an upload had to change |
| Which id? | A random one, with a table from names to ids | A digest of the name, and one of the first model and a count. Two histories that enrol one name then agree, and an erasure finds the ids by their prefix |
| Two histories changed one site | The local token and the stricter limit win | The later change of each field wins, and a revocation in either holds. With "local wins", undoing a recovery would revive a token that the admin had replaced since |
| A site is shut out of one model, has a token for another, and is rotated at the first | Refuse it | It becomes two sites, since that command worked before |
| A token comes home to a model without a lifetime | Leave it with the deleted model | It comes, unless it is known to have expired. Then it ends |
| A later `epsilon` meets 32 settings | Drop another setting | `epsilon` does not count |

The model's own safeguards still go back to the stricter of two policies, and the names of erased sites are still digests in the set of ended tokens.

## What the walks found in the new rules

- A token that expired on its way home lost its record, but its digest was not ended. So a second merge with the same snapshot would have brought it back. That was 2 of the first 600 walks.
- One walk in 3,000 showed a fault of the naive model, about a site that a copy of the ledger lists as revoked.
- A restore at first ended only once a second plan was empty. Two histories' lists of lifetimes made that fail, and a restore that cannot end is worse than what the check guarded against. It now checks that each site is written, and is guarded by the records.

`python -m tests.rounds.walks 10000` then held. The naive model and the rules were written by one author, so they can share a wrong idea. Where two clusters diverge, the walks check less, and [chosen stories](../tests/rounds/test_ended_tokens.py) stand in.

## What the walks missed

A second, model-run review ran the naive model against real clusters, widened the walks to 86 sites, and planted ten bugs in the rules. The walks found four, and other tests of the rules three.
They did not look at `epsilon`, at whether a model that must be locked is, or at the set of ended tokens. They now do, and a story covers a revocation beside a rival's take-over.

- With two sites, no write came near the ledger's limit. Each was guarded by the site's enrolment at every model that it had been at, so after two take-overs a restore of 40 sites was refused. The record's own guard covers the models that a site has left.
- Enrolling a site again, after too old a restore, lifted its cap and `epsilon`, and a restore of the right snapshot kept that. The naive model shared the idea.
- A restore changed the sites of a running model without a word, if another cluster had backed up to the same place. It now names them.

An erasure leaves the cap and `epsilon` in the record. If it cleared them, a site that is let back in after a restore would train without its `epsilon`.

## Older data

A mark by name cannot be decoded, and does not say whose token it means. [old_sites.py](../src/exactmerge/rounds/identity/old_sites.py) tries each site's name against the marks that its snapshot has not seen, and errs towards ending the token.
[A test](../tests/upgrade/test_old_walks.py) has the last release make 300 random ledgers, and restore each model of each snapshot. The upgrade changed no token. A restore revived none of the 1,530 that the last release keeps ended.

It first lost 70 of the 1,138 that the last release keeps. 21 were rotated sites, which a restore of too old a snapshot had listed as revoked. 36 met a namesake's mark at a model that they had never come from.
Both are mended, and 13 remain, which `site rotate` lets back in. Such snapshots come back locked.
A deletion by 0.7.0 left only the last change of the lifetime, and took the renewals' key along. A restore now applies that change, but gives no grace and lengthens no end, since an unknown change before it may have ended a token. So the tokens of a snapshot from before any lifetime come back expired.

The walks also asked only about tokens that still worked after the deletion which precedes a restore. In 900 of them, 124 restores lost a token that had worked at the upgrade and that the snapshot listed.
The proof that a token had outlived a mark was its enrolment, which the deletion removes. Its record now counts too. None is lost, and none revives.

Those walks had no lifetimes. Random commands on real clusters, answered by both releases, showed that restoring one model could change another's `--token-lifetime`, which ended all its tokens or revived expired ones.
An older restore had put that lifetime back, and a snapshot of the history that it gave up had the later date. Such a restore now counts as setting the lifetime.
Letting a running ledger always win would not have helped a restore onto empty disks. The price is that a restore of the given-up snapshot keeps the lifetime that was in force at the upgrade, and says so.

## Costs

With 50,000 sites, a record takes 237 bytes beside the enrolment's 322, and each change adds an event. Records of deleted models stay for good. An import enrols 40 sites in a write, where it did 100.
Planning a restore of those sites took 9 s on the node's loop, which is longer than its lease. Skipping equal records made that 4 s, and it runs in a thread.

On etcd with those sites, beside the last release on a busy machine, a snapshot took 33 MB against 16, an import 34 s against 14, a restore 40 s against 30, and a recovery 12 s against 3. A request cost the same.

The aim was fewer lines, and it was missed. The files of these parts had 3,056 lines, and have about 3,200. Of those, about 230 only read older data.
A later search for dead and doubled code found only one doubled fact, the mark that a deleted model was sealed, which its safeguards also say. [A later note](many-sites.md) has newer times, and a count that can be repeated.
