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
| Stop such a round? | No: flag the site and tell it | Nearly every small federation of mixed rank has one highest rank, so every round would wait. And the remedy for a bad version is to repeat its round without one site. |
| When is the site told? | From the close | In an open round the first site of each rank is alone for a moment. The admin's report shows it as it stands. |
| Nearly all the weight | 80% | A judgement, not a measurement. There is no safe figure: among many sites with unrelated updates, the others average out and a far smaller share stands out. |
| Who counted in an earlier version? | The XOR of 64-bit hashes of the names, in the version's ledger entry | The receipts are in a blob, which the rules cannot read, and 10,000 names do not fit a ledger value. The XOR of two fingerprints is one site's hash just when the sets differ by that site. Two sites are found the same way, by trying each as the first. A swap was once thought to give away only their difference, but each of the two knows its own part. |
| The alert `sites_flagged` | Leaves exposure out | One site of the highest rank would keep it on for good, and hide a real outlier. |
| Which revoked sites still count towards the minimum? | All whose token was ever used, and all that an earlier release enrolled | Counting every site would let a misspelt name block a pilot of two. Counting only those that uploaded would miss a site that is still training. |
| The record of a token's use | One ledger write, for a model's first three sites only | A write for each of 2,000 sites would also keep failing the guard that a close has on the enrolments, and past three no site can change the minimum. |

A backup marks every valid token as used, since it may be used between the backup and the restore.

## Why these are flagged and not prevented

A site gets the mean to within 1e-6, and knows its own update and the start. If only one site has moved a component, that component of
the mean is its update times its share. If two means share all terms but one, their difference is that term. Both follow from the mean's
definition, so any cluster that publishes it shows them. The ways out each give up something that the project is for.

| Way out | What it gives up |
|---|---|
| Noise at the cluster | The exact mean |
| Cutting the lone site down to the second rank | The exact mean, and its work |
| Refusing the round | Mixed ranks in a small federation, and the repeat of a bad round. It cannot see collusion or a restore at all |
| Secure aggregation | Nothing here: it hides the terms from the servers, and these leaks are in the sum |

So the protection is the site's own noise. `test_no_version_is_published_that_gives_an_update_away` is expected to fail.
