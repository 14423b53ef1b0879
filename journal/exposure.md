# Updates that three sites do not hide

## The problem

The manual said that three sites keep an update hidden. Three scripted rounds showed otherwise:

- Among eight sites of equal weight, one that sent nothing read components 17 to 64 of the only site of rank 64.
- After a restore or a rollback, two versions differed by one site, and their difference was that site's update.
- With three sites enrolled and two uploads in, revoking one lowered the default minimum to 2. The round was published at once, and the
  other site had the leaver's update to 1e-6.

## Decisions

| Question | Chosen | Why not the other way |
|---|---|---|
| Stop such a round? | At first no: flag the site and tell it. It is [now held](#the-hold) | Nearly every small federation of mixed rank has one highest rank, so every round would wait. And the remedy for a bad version is to repeat its round without one site. |
| When is the site told? | From the close | In an open round the first site of each rank is alone for a moment. The admin's report shows it as it stands. |
| Nearly all the weight | 80% | A judgement, not a measurement. There is no safe figure: among many sites with unrelated updates, the others average out and a far smaller share stands out. |
| Who counted in an earlier version? | The XOR of 64-bit hashes of the names, in the version's ledger entry | The receipts are in a blob, which the rules cannot read, and 10,000 names do not fit a ledger value. The XOR of two fingerprints is one site's hash just when the sets differ by that site. Two sites are found the same way, by trying each as the first. A swap was once thought to give away only their difference, but each of the two knows its own part. |
| The alert `sites_flagged` | Leaves exposure out | One site of the highest rank would keep it on for good, and hide a real outlier. |
| Which revoked sites still count towards the minimum? | All whose token was ever used, and all that an earlier release enrolled | Counting every site would let a misspelt name block a pilot of two. Counting only those that uploaded would miss a site that is still training. |
| The record of a token's use | One ledger write, for a model's first three sites only | A write for each of 2,000 sites would also keep failing the guard that a close has on the enrolments, and past three no site can change the minimum. |

A backup marks every valid token as used, since it may be used between the backup and the restore.

## Why no mean hides these

A site gets the mean to within 1e-6, and knows its own update and the start. If only one site has moved a component, that component of
the mean is its update times its share. If two means share all terms but one, their difference is that term. Both follow from the mean's
definition, so any cluster that publishes it shows them. The ways out each give up something that the project is for.

| Way out | What it gives up |
|---|---|
| Noise at the cluster | The exact mean |
| Cutting the lone site down to the second rank | The exact mean, and its work |
| Refusing the round | Mixed ranks in a small federation, and the repeat of a bad round. It cannot see collusion or a restore at all |
| Secure aggregation | Nothing here: it hides the terms from the servers, and these leaks are in the sum |

So the protection is the site's own noise, or that the version is not published.

## The hold

That the mean shows an update cannot be helped, but to publish it unasked was our choice. The site heard of it after the close, when it was too late, while a lone expert already made its round wait. So a flagged version is now held.

| Question | Chosen | Why not the other way |
|---|---|---|
| An obstacle, or a hold? | The hold that `--hold` uses | An obstacle keeps the round open, and is judged after each upload. Finding exposures takes a pass over all uploads. Cover may also never come, and the admin can evaluate a held version first. |
| How does the admin accept it? | For one version with `round approve --accept-exposure`, and for the model with the policy `accept_exposure` | A plain approval will not do, or a script that approves each held version would give updates away. |
| May sites score it? | No | They would have it. |
| A minimum of 1 | Not held | The admin has said that no site needs cover. |
| Two sites of one rank | Not held | Each can always work out the other's update, which the admin is told on choosing that minimum. A hold would stop every round of such a pilot, and no way out but acceptance exists. |

A repeated round used to be flagged only while its twin was kept. But the usual rollback goes to version 0 or to a pinned one, long after the twin has expired.
So each publish now notes its sites' fingerprint in the round, by their numbers, which outlast an erasure. A note goes once no kept version has its start, so there are about as many as there are kept versions, at 90 bytes each, and 64 at most.

Four scripts for mended bugs publish flagged rounds as part of their set-up, and now stop at the hold: an erasure before a repeat, a discard after a fetch, notices that outgrew the ledger, and a fresh adapter's repeat after a take-over. They pass with `accept_exposure`, and `tests/ops/test_exposure.py`, `tests/rounds/test_exposure.py` and `tests/train/test_routes.py` have their faults.

It costs a model of mixed rank one command, and a version that waits is merged without deferring its residual. On one core of a busy machine, the fingerprint adds 11 ms to a publish of 5,000 sites and 0.2 s to one of 50,000.
Finding the exposures takes 30 ms and 0.5 s, once for each state of a closed round. A node did that already when a waiting site asked, and now does it before it merges.
`tests/rounds/test_exposure_hold.py` compares random rollbacks, pins and rounds with a list of all earlier rounds.
