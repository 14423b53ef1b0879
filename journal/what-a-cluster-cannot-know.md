# Limits that no rule in the cluster can lift

Each of these was listed as a bug. For each, there are two runs that give the cluster the same inputs and need different answers. These are arguments: nothing was built for them.
Others of this kind are with their subjects: [the mean](exposure.md), [budgets](training-privacy.md), [renewals](expiring-tokens.md), [the best version](best-under-a-sample.md) and [a backup's storage](bugs/storage-put-back.md).

## An admin gets one site's update

An owner enrols sites, and the cluster knows a site only by its token. So a round of three clinics cannot be told from one of a clinic and two sites that the owner runs on records of its own.
The first must be published exactly. In the second, the owner subtracts its two updates. No admin's action after the enrolment is needed, so no limit on exclusions or rollbacks helps, and nor does a seal.

An approver cannot enrol, but can roll a round back and exclude one site from its repeat. That is also the remedy for a poisoned upload, so it is flagged and logged, and not refused.
Only the site's own noise protects it from either.

## A claimed epsilon

Gaussian noise can give any factors at all, so every upload without noise is also a possible upload with it. A test of its distribution would pass noise from a known seed, which protects nothing.

The node cannot keep a curl push from being sent, either. A client may write its body without waiting for an answer, and the metric is inside that body. `push` and a `Learner` check before they send.

A private site could hide when it is done by always pushing at the deadline. It could not hide that it was late without a bound on its time that does not depend on its records.
`test_the_moment_of_a_private_push_does_not_depend_on_the_records` shows it: one longer record of eight doubles the tokens before the push.

## A flood of connections

A site's token comes after the TLS handshake and the headers. Until then, a site on a slow link and a stranger have sent the same bytes. With room for N connections, a node that gives each T seconds
is filled by N / T new ones a second. Dropping the oldest first would lower T from 30 s to a site's few round trips, and then drops slow sites, most of all in the rush before a close.
A limit for each address fails behind a load balancer, where all callers have one. So the limit belongs where the addresses are known.

## A revocation that nothing has seen

After every disk is lost, a restore has only the backup. If a token was revoked after the last snapshot, the backup is the same as if it was not.
Ending every token would be safe, but then each restore on a new cluster needs a new token at thousands of clinics. So the sites are locked until the admin, who does know, has confirmed the list.

## A damaged fact of 0.5.0

It has no checksum, so a weight with a flipped digit is a valid weight. Sealing it at the upgrade would seal the damage too. This lasts for the one round that is then under way.
If the nodes read different weights, each one's view is as good as another's, so [the round waits](sealed-facts.md) for the admin.

## Clocks

A steady clock does not run across a reboot. So an hour's outage and a short one in which the clocks jumped by an hour look the same. A round could be given its whole time again at each start,
but a cluster that restarts often would then never close one. An early close loses no accepted upload.

Likewise, a machine whose clock is past a certificate's end cannot tell that from a certificate that has ended.

## An expert that few sites trained

With fewer than `min_sites` changes of a matrix, the cluster can publish them and give them away, leave them out and not be exact, or wait. It waits, and the admin chooses.

## `/metrics` with a revoked token

This one is a choice. An answer of 200 without the models' figures would silence every alert on rounds, and nobody would notice. With 401, the scrape fails, and the supplied rules fire.
