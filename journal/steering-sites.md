# Resting a site, and seeing who holds a round up

**The problem.** In a trial, a site with shifted labels was flagged round after round and still counted. `round exclude` lasts one round, and a revocation needs a new token.
A cap of 1 worked, but then `--close-at 4` waited for 22 minutes, and `status` did not name the blocked site. A site on a link of 1.5 Mbit/s had an `idle_share` of 0.52, as a healthy one did.

## The pause

| Option | Why not |
|---|---|
| Only stop asking the site, as a draw does | A script that ignores the hint would go on counting, and the point is that it does not |
| Accept its uploads and set them aside | Each needs a write to the round, and the site could not rejoin that round |
| Refuse as `round_closed` | Sites carry such work into a later upload |
| A field of the enrolment alone | A restore would let the bad site back in |

So the pause is a field of [the site's lasting record](site-identity.md), with an event, as a cap is. Two histories take the later word, a take-over moves it, and an erasure ends it with the record.
For rounds it reuses `sits_out`, which a withdrawal had brought. A draw passes over a paused site. The default `min_sites` still counts it, or a pause would publish a round of two, in which each site can work out the other's update.

A refused site used to be done with its round. With `--close-at all`, a site that was paused and resumed within one round would then hold it up for ever. So the refusal marks the round as lost, as a restore does, and the site takes it again.
We first missed that a private site never sends the upload, so as not to pay for it, and needs the same mark. Its test hung.

## `--close-at all`

Counting the missing sites would take a pass over the uploads for each request of each site. The running set of a draw's awaited sites now covers rounds without a draw too.

## `status`

Presence is not in the ledger, and a true answer asks every node. In the status route, one hung node would delay every caller. So the command asks for the list of sites, for three seconds at most, and goes on without it.
It says that a site *may* not come, since a script that trains by itself is silent too.

## The pace

The figures travel as metrics, so nothing new is stored and every report shows them. A push cannot carry its own duration, and a second request for each site would come in the nodes' busiest seconds. So each push tells of the one before.

## Settings

The decay's end is a share of the rate, so it also suits a site with a rate of its own. It goes by the round's number, which a restart, a draw and a restore all leave right. We have not measured what it gains.
Its two fields are left out of the recipe's digest until they are set. Otherwise an upgrade would make a site restart its saved round, and a private one pay again for a refused round.

As a plain key, `current_round` would break every program that passes `**round.settings` to a trainer, as our own example does. So the settings answer for that name without listing it.
The node judges values, with the very code that `train` uses. At first only the admin's client did, so curl could replace a good value with a bad one. A bad value that an earlier release has stored is still skipped and reported by each site.
