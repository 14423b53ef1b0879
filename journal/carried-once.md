# Carrying work without counting it twice

[carrying-rule.md](carrying-rule.md) is about how much is carried. This entry is about whether any may be.

## The problem

A site that missed the close lost its work. With `--close-at 3`, two slow sites of five never counted in eight rounds. But once work can move from
round to round, a lost receipt, a kill or an old checkpoint can put one step into two uploads that both count. The cluster could not notice,
since carried factors share no bytes with the upload that they came from.

## Options

| Design | Outcome |
|---|---|
| Carry when the push raises `round_closed` | Not built. The answer can be lost, and it speaks of one adapter, while an earlier checkpoint of the same run may have counted. |
| A file of pieces of work, each marked as spent when it is carried | The first plan. The mark and the switch of the start are two writes, so a kill between them loses the work or repeats it. A copy of the folder, or a disk that was restored, has no mark. |
| The upload names the work that it carries, and the ledger keeps those names | Not built. It adds a guard to every accept, and the ledger has the fact already. |
| **Read the site's last receipt, once the new version is published** | Chosen. |

Work that is carried onto version V can count only in round V + 1, and that round takes one upload of the site. When V is published, all earlier
rounds are final. So the site's last receipt decides. If it is from before the work's round, nothing has counted, and all is carried. If it is for the very
values that were pushed, the steps after them are carried. Otherwise the work is dropped, since that upload may hold any part of it.

The receipt is the mark that the work is spent. It is written by the same transaction that makes the work count, and no copy of a folder can lack it.
A pull builds its start from the head and one folder, so repeating it adds nothing. Work that was never pushed needs no refusal, because the publish is one.
The answer to `latest` gained the adapter's digest, so deciding after a counted push costs one small request and no write.

The price is that doubt drops work. The steps after a pushed checkpoint needed [two more facts](bugs/steps-after-a-pushed-checkpoint.md).

## What we nearly got wrong

- **The list of restores that sites got left out one at the newest version.** Such a restore may have undone a rollback of the very rounds that the work was trained on.
  So `latest` now names the last restore, and no work from that version or before is carried. Only work that [began after that restore](bugs/late-work-after-restore.md) is.
- **A proof beside an adapter does not say whose training it is.** A neighbour's folder that had counted would pass for late work. So the proof must be in this
  workspace's own log, which now keeps the last four versions. A folder that has since pushed under another site's name carries nothing.
- **A late push is refused before anyone looks at it.** So the pull applies the push's checks first, against the old version.
- **The ledger replaces an upload's refusal when the same bytes are refused again.** An outlier that was sent again after the close would read as merely late.
  The workspace therefore keeps the refusals that it has heard, and the ledger's list serves for those that never arrived. The ledger now [keeps the first cause](bugs/late-repeat-hides-a-refusal.md) too.

## The carried start

It gets a proof, as a checkpoint of a run on the new pull would, and only from work whose own proof says verified. The proof keeps the training's id and the version under
its oldest step, so neither is lost when the work is late again. The gateway needed no exception. The rows of A are turned to face the new head, so they have that
version's signs, and the statistical checks of an unverified upload pass them while they still refuse the old adapter.

## Whose work it is

A receipt marks work as spent only for its own site. So two sites that shared a copy of one workspace could each carry its work, into different rounds, or one could push it
and the other carry it. We had inferred the owner from where the proof lay, and a copy defeats that. Now a pull records its site, a training takes that name as it leaves
the start, and every proof that descends from it keeps the name. Only that site carries the work, and another pushes it only with `--assume-start`. A name outlasts a token.
Keeping each training's id in the ledger for four versions would also have done it, at four more facts for each site.
The price is that sites which share one folder must each pull before they train.

## One identity for an upload

There were five ways to ask whether a push had counted: the history's list of sent adapters, the list of pushed folders, the covers in the outbox, the last receipt,
and a question to the round. We did not replace them with a drawn id. A repeat must get its receipt when it comes by curl, from another folder or in another coding,
and only a name that follows from the content does that. There is one already, of the site, the round, the factors' digest and the weight.

The two lists were the same fact, so they are now one, under that name, and a push makes one synced note where it made two. The outbox's covers stay, since they are all that early releases
left. A workspace of 0.5.0 forgets which adapters it sent under which site's name, as does one of 0.6.0 for pushes from memory.

## How it is checked

In `tests/client/test_carry.py` each step changes its own row of B, so a round's float64 export shows which steps it holds. On three real nodes, a process that pulls with
`carry` and pushes is killed before each rename, link, deletion of a folder and append in turn, and after the receipt. The site comes back within the round or after it.
Each step appears in exactly one round. With the receipt compared for the work's own round alone, that test fails.
