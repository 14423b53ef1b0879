# Which old versions may yet be the best

A version is passed over unless more than half the usual number of sites scored it. That bar moves both ways, and a deletion cannot be undone. So [the best version was lost](bugs/best-deleted-while-few-score.md) with no fault.

Only the last option was built.

| Option | Why not |
|---|---|
| Never lower the bar | If five sites score once and two go on, nothing could beat that version |
| Never pass over a version that has once led | Two sites would decide for all, against the manual |
| Keep more former bests | A list of any length can drop the one that counts, and the best at a higher bar need never have led |
| Keep the best for each number of sites | A fleet that dwindles while the model improves would keep every version |
| **Keep the best at each bar, and have few bars** | Chosen |

The bars are 1 to 16, and then eight to each doubling. The ranking rounds its own bar up to one of them, so 100 usual sites take 52 scores where they took 51.
No bar is higher than that of all the sites, so a version that such a majority scored ends the claim of all worse ones.
Only the most widely scored old version counts towards the usual number. Otherwise those kept for their few scores would lower the bar for themselves.

## The cost

On the rules alone, with 200 sites and 100 versions, each better than the last. One run each.

| Sites that score a version | Most old versions kept at once |
|---|---|
| 140 to 200 | 1 |
| 24 to 30 | 5 |
| 1 to 200 | 5 |
| 100, and one fewer each round | 28 |

## What is shown

Sites come and go at random, and their scores arrive in any order, up to three rounds late. No version, kept or deleted, may then be better than the best and scored by as many.
The old rule failed that for 6 of 30 seeds. The new one holds for 330, of which the tests run 30.

The sites of that test agree. If they disagree, comparisons on common sites can go in a circle, and no version is best by all of them.
A score that is corrected or erased after its rival has expired brings nothing back. Nor does a return to an earlier goal, beyond the three former bests. Only keeping every version would cover those.
