# A withdrawal has an id, and a pull names all of them

## The problem

[The first design](withdrawal.md) named a withdrawal by the model's version, and refused work from that version or an earlier one. Model-run tests then found over a dozen routes by which withdrawn work counted, or later work was lost. Nearly all had one of two causes.

- **A version number is used again.** A restore goes back, and a take-over begins at 0. So a second withdrawal passed for the repeat of the first, a lost version came back above the bar, and two histories' withdrawals were counted as one.
- **A version cannot order events within its round.** So the site had to sit that round out, which stopped a federation of three until a discard.

A third cause was beside them: only a part of what protects a site followed it through a take-over, a restore or a new enrolment.

## The decision

A withdrawal is a random id. The site's record keeps them all, and two histories merge by union. Their digest, `heeded`, goes into the stamp of each pull, and from there into proofs and covers.
**Work counts only if its pull heeded exactly the withdrawals that the cluster has.** Neither a version nor a clock is compared. An entry notes the digest too, so any history can see that an upload has been overtaken.

- **New work replaces the withdrawn upload in the same round.** `Round.withdrawn` keeps such uploads apart from an admin's exclusions, which stay final. The round counts replacements, since a merger that missed the state between would otherwise keep the old upload in its sums. The old blob is deleted, since no receipt would lead an erasure to it.
- **A closed round that falls below its minimum opens again.** It could not be published anyway. Under `--hold` a round is closed for most of its life.
- **The folder keeps the ids outside any model's history,** with the models that have had the site, and tells them before any other check. A note from an outage first had only the model's name. In 3 of 10,000 walks a later model of that name used it up, so it now has the id too.
- **A withdrawal reaches every record of the site's name that has had a model in common with it.** The walks found that a take-over can give a site's place, with its upload still in it, to a namesake. At first we looked only at who has that place now. Then 7 of 10,000 walks restored a snapshot in which another had it.
- **A fetched held version keeps the upload, and needs the approver's word.** That has an option of its own, since a script that always accepts an exposure must not thereby publish withdrawn records.
- **A request without an id is new while its version is the newest,** since the site may have pulled and pushed again in that round. Later it is a repeat, as before.

Private rounds went into the record too. An entry notes the id of the last payment, which shows whether the site has pushed since. Round numbers had been used for that, and failed in the same way.

## Options

| Option | Outcome |
|---|---|
| Bar work up to the last version that a lost history reached | Not built. A new cluster does not know that version, and it stops a federation of three for each lost round. |
| Mark the manifest after a withdrawal, so that no lost version is made again | Not built. The stamp makes it needless, except for clients before 0.11.0. It would also change the manifest's format, and with that every audit and fetch ahead. |
| A counter in the stamp | Not built. Two histories can each count one withdrawal, and mean different ones. |
| Let the workspace's pull vouch for an adapter without stamp or proof | Not built. An old adapter that is pushed after a new pull would then count in the very round of the withdrawal. |
| Let a stamp without proof into the round of the withdrawal | Built first. [A resumed checkpoint has the new pull's stamp](bugs/resumed-checkpoint-outlives-withdrawal.md). |
| Number a site's payments, and compare with `>=` | Built first. One walk in 1,500 failed, where an entry was a namesake's and had a higher number. |
| Refuse the withdrawn upload's values for the rest of the round | Built first. A Learner with the same seed made them again, and a round that needed it would have waited for ever. Now a proof of the new pull lets them in. |

## The walks

`tests/rounds/work_walks.py` adds pulls, pushes, withdrawals from two folders, outages, pauses, payments and the loss of a cluster to the walks of tokens. Its naive model goes only by the order of the steps.
On the rules of 0.10.1, with a folder that behaved as that release's, 936 of 1,000 walks failed, most by refusing new work or forgetting private rounds. With those checks and the payments left out, withdrawn work counted in 46, a pause was lost in 22, and later work was lost in 4.
On the new rules they found these faults beside those above: the numbered payments, a payment after an upload to the same round, and the choice between two records that a restore had left out. Then 10,000 walks passed.

One rule of the older naive model was wrong, and the new odds reached it: a restore does not take a site without a token from a model that still has it.

## The cost

- **Work without proof still sits out the round,** as on MLX. An old adapter and a new one give the cluster the same evidence, so no rule can take only the second. `tests/rounds/test_open_bugs.py` has it.
- **A stamp with a withdrawal cannot be read before 0.11.0,** and a form with a stamp from an older client's pull is refused. Sites that never withdraw have the stamps that they had. A client of 0.10.1 is still judged by versions alone.
- **Each run of `withdraw` voids the work since the last.** It used to be a repeat within one round.
- **A record grows by 19 bytes a withdrawal,** up to 10,000. A payment now also writes the record.

Medians on one node with SQLite, on a heavily loaded machine, from one run of each release:

| Call | 0.10.1 | Now |
|---|---|---|
| `Site.latest` | 6.0 ms | 6.8 ms |
| The same after 1,000 withdrawals | 5.8 ms | 6.4 ms |
| `Site.withdraw` | 17 ms | 37 ms |
| The same after 1,000 | 17 ms | 39 ms |
| A payment | 13 ms | 17 ms |
