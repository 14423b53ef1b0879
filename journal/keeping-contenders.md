# Which old versions may yet be the best

A version is passed over unless more than half the usual number of sites scored it. That bar moves both ways, and a deletion cannot be undone. So [the best version was lost](bugs/best-deleted-while-few-score.md) with no fault.

Only the last option was built. Its first form caused two wrong answers, and [the second](#the-second-form) is in use.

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
`test_a_corrected_score_gives_the_lead_to_a_version_that_has_expired` shows that, and is expected to fail.

## The second form

The first form took the usual number from the versions that were kept, so a deletion moved the bar. With few scored versions, [the best fell back](bugs/best-fell-back-without-a-score.md) and [no plateau came](bugs/no-plateau-when-seldom-scored.md).
Its test scored every version, and asked only that the best be right at its own bar. The rule now is that deleting a version changes no answer.

| The usual number is the median of | Why not |
|---|---|
| All kept versions, as in 0.7.0 | Those kept for few scores lower the bar for themselves. Not rebuilt |
| The young ones and the widest old one | The first form |
| Every version ever scored | A fleet that shrinks after 100 rounds is not heard for 100 more. Not built |
| **The nine newest scored versions, kept or not** | Chosen. The ranking records their counts. Nine is about what the default retention gave |

Two more changes follow from the rule:

- Bars go beyond a majority of all sites, since more sites may enrol.
- A version that wins at no bar may still decide who does. Say 2 beats 1 and 3 beats 2 on common sites, but 1 beats 3 by means. Deleting 2 would give the lead back to 1. So old versions go one at a time, and only if the winner at every bar stays.

| Sites of 200 that score a version | Most old versions kept at once | With noise as large as the whole gain |
|---|---|---|
| 140 to 200 | 4 | Not run |
| 24 to 30 | 5 | 8 |
| 1 to 200 | 8 | 9 |
| 100, and one fewer each round | 34 | Not run |

Also, once a fleet halves, the bar takes five scored versions to follow, whatever `keep_versions` is.

A new test gives the same scores to a model that keeps 2 to 5 versions and to one that keeps all. Their bests must be equal, and change only with a score. In half of its 30 cases the sites disagree. The first form failed 23, and the second fails none.
Where sites disagree, a late score of a version that is already old changes its comparisons, like a correction. That is not covered.
