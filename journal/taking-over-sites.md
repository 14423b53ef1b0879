Superseded by [one lasting record for each site](site-identity.md), as far as tokens, restores and recoveries go.

# A new model takes over another's sites

## The problem

A token names its model. So the next release of a base meant a new token, and a visit, at every clinic. It also hid from the cluster what private
sites had spent on the same records.

## Options

| Option | Verdict |
|---|---|
| The token works for both models | Each clinic must still be told which to train, and a revocation must be made twice |
| Nodes answer for the new model under the old name | A running trainer would be handed another model's versions as if they were its own |
| A table of aliases from the old name to the new | It must outlive the old model, be in the backup of the new one, and give way when the name is reused |
| Each enrolment moves, and records the name in its token | Chosen. Backup, restore, recovery and deletion need nothing new |

One transaction gives a site to the new model and takes it from the old, so a cut request leaves each token at exactly one. The cost is that a node looks for
the site's name in each model at every request. Moving 6,229 sites took 3.7 s on three nodes with etcd and TLS, on one busy machine.

## What sites do

The old model refuses the token as `moved`. A `Site` that has not yet heard from a model follows at once, and its workspace remembers that. One that has
may have a caller with the old base in memory, so it keeps raising until `follow()`. Raising only once was rejected, since a background poll could swallow it.
`train` follows and loads the new base.

## Privacy

Epsilon is spent on records and not on a model, so the budget's file goes on with the rounds that it has left. The cluster's evidence moves too: what each
budget has paid, and whether the site's last work was private. Otherwise a new folder at the new model could begin a new budget, or train without noise, unasked.

## Restoring the old model

Its snapshot may have tokens that the new model has since revoked. One mark among the old model's ended tokens, and not one for each site, makes such a restore lock its
sites. A token that a live model has stays there, whichever of the two is restored. The count of moves decides only where 0.7.0 has left it at both.
