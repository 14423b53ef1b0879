# A site declares a withdrawal

This is the design up to 0.10.1. [Ids](withdrawals-by-id.md) have since replaced the version numbers, except for work without stamp or proof.

## The problem

Only `train` knows which records an upload holds. For any other trainer the product guessed from a smaller number of examples, and noted its guess in one folder.
Three tests showed the gaps: a lost upload was sent again after a restore, a loop that was told to stop kept its late work, and [curl or another folder](bugs/dropped-work-pushed-by-hand.md) sent work that a `Learner` had dropped.
In the first two, the calls are the same whether or not a record has gone. The missing fact is the site's own word.

## The decision

The site's lasting record has, for each model, the newest version at its last withdrawal. The cluster refuses an upload that starts from that version or an earlier one.
Work can reach a later start only by being carried, and each carry asks the cluster first, so `fates.decide` drops it.
A release before 0.8.0 carries without asking, so its covers are taken to be four versions older than they say.
Curl or a new release can send its work too, so a cover has the proof's `since`. We took that to be enough, until a run of the old release showed that its verifier drops `since` at the first step on carried work. So its proofs get the four versions too.

- **The upload in the round under way is set aside.** Leaving it would count withdrawn records for as long as a round stays open or held, and a lost copy would stop the round. It stays only where a held version was fetched, since the second merge would then hand over exactly that update.
- **The site sits out that round.** A checkpoint from before and one from after have the same start, and nothing else in them tells the time.
- **The record also counts withdrawals, and each enrolment notes how many it has heeded.** A model that comes back with fewer is of a time before one, whatever its version numbers, so its own newest version is barred too.
- **The barred version never falls.** A restored round can give the very same version again, and old work on that would fit it. This costs the site the rounds that the restore lost.
- **The folder keeps a note,** and declares again if the cluster lacks it. After a restore on empty disks that may be the only record.

- **A version that the model never had is refused,** unless the model has been put back. A mistyped 1000 would have stopped a federation of three for as many rounds.
- **A node that a recovery has missed sets the upload aside** as it brings its news.
- **A round that comes back loses the upload even if its version may have been fetched,** since it is held anyway. The upgrade at a node's start once applied that rule to any round with an erased upload, which gave the update away.

## Options that were not built

These were judged by reading.

| Option | Why not |
|---|---|
| Put a counter into each pull, proof and cover | The site would not have to sit out a round. But work without a proof needs the rule by versions anyway, and each trainer would have to pass the counter on |
| Store a time, and compare it with each version's publish | It is one number for all models and histories, but a node's wrong clock would let old work in or shut the site out |
| Let a `Learner` declare it whenever the examples fall | Sites that train on a new batch each round would lose every other round |

## The cost

Where a round needs every site, as three sites do by default, a withdrawal costs that round, and the admin must discard it. A site that says nothing is not protected.
