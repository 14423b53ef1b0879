# The journal

The journal says why exactmerge is built as it is. Each design note gives a problem, the options that were tried, their numbers, and the choice.
[The bug notes](bugs/README.md) give each bug's cause and fix. [code/](code) keeps the experiments and the designs that lost, some of which run only on an earlier release.

A note describes the code of its day, so its paths, test names and figures may be out of date. For today's design, read [How it works](../docs/architecture.md).
No note is deleted. One that is marked as superseded says at its top what replaced it.

When you add a note, list it here or in the index of bugs. A test checks that.

## Read these first

1. [The choice of method](method.md) explains how adapters of different ranks merge exactly, and which papers that builds on.
2. [Float32 with probes, against float64 throughout](precision.md) shows why the quicker float32 sum was built and then given up. Start at "Float64 after all".
3. [The residual on a grid, and the head against the last one](grid.md) says how the weights are stored so that a site need download only a small patch.
4. [Whole copies, or erasure-coded stripes](upload-path.md) weighs the two ways to keep an upload safe when a node is lost.
5. [Even shards: tiles of large matrices, and groups of small ones](shards.md) says how the work of one merge is divided among the nodes.
6. [One flow policy](flow.md) gives the rules by which a busy node takes on work or turns it away.
7. [Every node mirrors the whole ledger](ledger-mirror.md) explains how each node knows the state that the cluster has agreed on.
8. [Answers that stay true when a frozen node wakes](final-answers.md) shows why a refused upload cannot count later.
9. [Fixed seats](ledger-seats.md) tells how one recorded fact simplified the rules for the ledger's members.
10. [History has a name, and there is one way back](named-history.md) explains how a node notices a ledger that was rolled back, and how an operator recovers.
11. [Backups as snapshots](backup-snapshots.md) says why a backup only ever adds a snapshot.
12. [One lasting record for each site](site-identity.md) explains why a restore leaves a site's token alone, and how random tests checked that.
13. [One rule for starts](one-rule-for-starts.md) says why a push needs proof of the weights that its training began from.
14. [Updates that three sites do not hide](exposure.md) shows how an exact mean can give one site's update away.
15. [A simulator for the real code](simulator.md) describes how the real code is tested under faults that a seed can repeat.

## Subjects

- [The method and its arithmetic](#the-method-and-its-arithmetic)
- [Coding uploads and downloads](#coding-uploads-and-downloads)
- [Sharing out the merge](#sharing-out-the-merge)
- [Requests and overload](#requests-and-overload)
- [Storage](#storage)
- [The ledger](#the-ledger)
- [Backups, restores and recovery](#backups-restores-and-recovery)
- [Rounds and their administration](#rounds-and-their-administration)
- [Scores and the dashboard](#scores-and-the-dashboard)
- [Identity, tokens and roles](#identity-tokens-and-roles)
- [Privacy](#privacy)
- [A site's transfers](#a-sites-transfers)
- [Verifying a start](#verifying-a-start)
- [Models and exports](#models-and-exports)
- [Training records](#training-records)
- [Training at a site](#training-at-a-site)
- [Carried and late work](#carried-and-late-work)
- [Deployment and upgrades](#deployment-and-upgrades)
- [Measurements of speed and quality](#measurements-of-speed-and-quality)
- [Testing](#testing)
- [The manual](#the-manual)
- [Limits and unfinished work](#limits-and-unfinished-work)

## The method and its arithmetic

- [The choice of method](method.md)
- [The first exact round](first-round.md)
- [Float32 with probes, against float64 throughout](precision.md) (superseded)
- [The residual on a grid, and the head against the last one](grid.md)
- [Rounding weights with a fixed dither](dither.md)
- [QR of the stacks, against the dense sum](few-sites.md)
- [The next head without a dense sum](head-from-factors.md)
- [Sums by tiles, and no dense sum for a few sites](sums-by-tiles.md)
- [Integer products for rounded uploads](integer-products.md)
- [Fewer instructions for the integer products](fewer-products.md)
- [The integer products with AMX](amx.md)
- [Products that keep more of a core busy](paired-products.md)
- [Where a node's CPU goes](cpu-of-a-node.md)
- [Checking every rank's start by a sample](sampled-starts.md)
- [The spill, and promise 6 without the weights](spill.md)
- [Renewing the grid only where it pays](renewing-the-grid.md)
- [Trying to get a wrong answer from the tiles](breaking-the-tiles.md)

## Coding uploads and downloads

- [Coding an upload against its start](upload-coding.md)
- [What comes before an upload's first byte](coding-in-runs.md)
- [How patches and heads are coded](patch-coding.md)
- [The residual, packed](packed-residual.md)
- [How much room the codes have left](room-in-the-codes.md)
- [Making the download smaller still](smaller-downloads.md)

## Sharing out the merge

- [Publishing before the dense work](fold.md)
- [Keeping data while a fold is under way](keeping-folds.md)
- [Even shards: tiles of large matrices, and groups of small ones](shards.md)
- [Dealing shards](dealing.md)
- [Not waiting for the slowest node](covering.md) (superseded)
- [One rule for slow mergers](repeating.md)
- [The last sums and results](last-results.md)
- [A node that is slowed to a tenth](slow-nodes.md)
- [Finishing small matrices in worker processes](finishing.md)
- [Finishing a tile by strips, and quicker coders](finishing-by-strips.md)
- [Keeping a merger's cores busy](cores-of-a-merge.md)
- [Letting a node use its cores](runs-of-records.md)
- [What a record costs a node](cost-of-a-record.md)
- [Checks in the workers](checks-in-workers.md)
- [What a large node's loop waits for](lock-hand-offs.md)
- [Hashes and reads of small records, in the workers](short-calls.md)
- [All of a node's memory and files in one plan](memory-plan.md)
- [Whole matrices on the nodes that they had](memory-of-whole-matrices.md)
- [Shards, the new merger and batches under faults](shards-and-batches-tested.md)

## Requests and overload

- [One flow policy](flow.md)
- [A node under a crowd](overload.md)
- [A line in place of refusals](upload-line.md)
- [Uploads in batches](upload-batches.md)
- [An upload on many nodes](cheap-uploads.md)
- [Why `stand-in` is slow](stand-in.md)
- [What a node spends beside arithmetic](intake.md)
- [What a request costs, and a collapse under small uploads](requests.md)
- [What a node does in a rush](rush.md)
- [What grew with the crowd, and what still holds the lock](crowds.md)
- [Hundreds of models on one cluster](many-models.md)
- [A retry storm that outlived its cause](retry-storm.md)
- [A node with no file left for a connection](full-node.md)
- [Sockets and TLS on native threads](sockets.md)
- [One queue for all that waits on a node](one-queue.md)
- [A checked start belongs to its upload](resuming-in-place.md)

## Storage

- [Whole copies, or erasure-coded stripes](upload-path.md)
- [Judging copies, and giving them up](judging-copies.md)
- [The room that must stay free](disk-room.md)
- [Third copies after a zone is lost](lost-zones.md)
- [A read that stalls on a node that answers probes](stalled-reads.md)
- [Records that outlive the ledger's room for them](books.md)
- [A checksum on each fact](sealed-facts.md)

## The ledger

- [One ledger interface, on SQLite and on etcd](ledger-clients.md)
- [Every node mirrors the whole ledger](ledger-mirror.md)
- [A broken watch goes on at another member](resumed-watches.md)
- [Declaring the ledger's tables](ledger-tables.md)
- [Fixed seats](ledger-seats.md)
- [A review of fixed seats](ledger-seats-review.md)
- [Starting a ledger member with no timeout](ledger-starts.md)
- [Starting an etcd member that may have forgotten](ledger-rejoin.md) (partly superseded)
- [A silent member keeps its vote](silent-voters.md)
- [Moving a seat](moving-seats.md)
- [Only an order moves a seat](only-an-order-moves-a-seat.md)
- [An orderly reboot beside a dead member](orderly-reboots.md)
- [The ledger's members and recoveries under load](ledger-under-load.md)
- [Every order ends](every-order-ends.md)
- [One reader of the whole ledger](reading-the-ledger.md)

## Backups, restores and recovery

- [Backups as snapshots](backup-snapshots.md)
- [Encrypted backups, and backups in a bucket](backup-encryption.md)
- [When a backup may replace the last one](replacing-a-backup.md) (superseded)
- [Restoring a backup, and measuring turnaround on the server](operations.md)
- [History has a name, and there is one way back](named-history.md)
- [Backups, restores and older ledgers](going-back.md) (partly superseded)
- [Does this ledger descend from the one that I saw?](proving-descent.md) (superseded)
- [Two ledgers after a recovery](ledger-branches.md)
- [Hearing the other nodes' witnesses](hearing-witnesses.md)
- [Rollbacks that can still pass unseen](unseen-rollbacks.md)
- [The operator's word for a loss](word-for-a-loss.md)
- [Every round that comes back is held](rounds-that-come-back.md)
- [Recovery, followed by the manual and attacked](recovery-tested.md)
- [A second witness for what is confirmed](second-witness.md)

## Rounds and their administration

- [Answers that stay true when a frozen node wakes](final-answers.md)
- [Receipts for a model's life](receipts.md)
- [An admin's change that arrives late](late-changes.md)
- [Who stands behind a version, and looking at it before the sites do](reviewing-rounds.md)
- [A round that was cut short sets no measure](short-rounds.md)
- [How far a round moves the weights](size-of-a-round.md)
- [Having sites take turns](sampling.md)
- [Presence](presence.md)
- [Warnings that are not defaults](defaults.md)
- [One name for an adapter, by every route](one-name-for-an-adapter.md)

## Scores and the dashboard

- [Scores: judging a model where its data is](scores.md)
- [How `train` answers a request for scores](answering-requests.md)
- [A status ranks from scores in memory, and says when it doubts the best](scores-in-memory.md)
- [A score changes another only with a turn](a-correction-needs-a-turn.md)
- [The best version when no site has scored two](best-under-a-sample.md)
- [Which old versions may yet be the best](keeping-contenders.md)
- [The dashboard, status and metrics with many sites](dashboard-at-scale.md)
- [An action does what its dialog showed](shown-and-done.md)

## Identity, tokens and roles

- [One lasting record for each site](site-identity.md)
- [What the sites' records cost, in seconds and in lines](many-sites.md)
- [Roles, the reading of uploads, and erasure](people.md)
- [Tokens that expire and renew themselves](expiring-tokens.md)
- [Whose clock dates a token](dating-tokens.md)
- [Rotating the cluster's secrets while it runs, and a certificate of their own for sites](rotation.md)
- [A new model takes over another's sites](taking-over-sites.md) (partly superseded)
- [A successor gets the recipe of the model that it replaces](carrying-the-recipe.md)
- [Roles, the log, erasure, expiry and takeover, tried together](security-tested.md)

## Privacy

- [Updates that three sites do not hide](exposure.md)
- [Differential privacy at a site](training-privacy.md)
- [A site declares a withdrawal](withdrawal.md)
- [A withdrawal has an id, and a pull names all of them](withdrawals-by-id.md)

## A site's transfers

- [How a pull gets a version onto a site's disk](pull.md)
- [What a pull must write](pull-writes.md)
- [What a site keeps between rounds](site-state.md)
- [A site's work, tile by tile](site-by-tiles.md)
- [A site's own copy of the base](own-base.md)
- [A version that is prepared beside the training](prepared-versions.md)
- [Fetching the next version's patch while the site trains](fetching-ahead.md)
- [Catching up in one step](catching-up.md)
- [Where the goals for fewer bytes stand](fewer-bytes.md)
- [Sending a version's pieces before it is published](sealed-pieces.md)
- [Filling a clinic's link](clinic-link.md)
- [Getting through a hospital's network](proxies.md)

## Verifying a start

- [One rule for starts](one-rule-for-starts.md)
- [Measuring a start in the trainer](measured-starts.md)
- [Everything is matched, or there is no proof](matching-everything.md)
- [What decides a model's answers beside its weights](model-settings.md)
- [A careless user against the verifier](careless-starts.md)
- [Naming a script's own code, in place of running it](naming-own-code.md)
- [Patches and hooks are judged by the answers](altered-code.md) (superseded)
- [Judging an upload's start by its factors](judging-starts.md) (partly superseded)
- [Signs by version, and other certain tests of a start](signed-starts.md) (partly superseded)
- [Telling a borrowed start from training](borrowed-starts.md) (superseded)
- [Knowing a fresh draw, and a start of the other kind](draws.md) (superseded)
- [Which base was loaded](which-base-was-loaded.md) (superseded)
- [An extra that went through 16 bits](rounded-extras.md)

## Models and exports

- [Where module names come from](module-names.md)
- [Layers that are stored as one tensor](fused-tensors.md)
- [LoRA on packed experts](packed-experts.md)
- [Bases in FP8 or MXFP4](quantized-bases.md)
- [Modules trained whole](whole-modules.md)
- [A tied embedding and head, trained whole](untying.md)
- [Tensors that no cast may round](float32-tensors.md)
- [An adapter for the original base](lora-export.md)
- [Keeping a site off the Hugging Face Hub](hub-kernels.md)

## Training records

- [Records from a clinic's table](clinic-tables.md)
- [Classifiers without code at the site](classifier-commands.md)
- [Which tokens are a conversation's answers](answer-mask.md)
- [Where a record starts and ends](formatted-records.md)
- [Giving a template its tool calls](tool-calls.md)
- [Text from a pipe needs `--lines`](piped-text.md)
- [Finding a table from its shape](table-shapes.md)

## Training at a site

- [How a site holds the tail in memory](training-tail.md)
- [The host's work in a Learner's step](host-work.md)
- [State and text that training lost in silence](training-state.md)
- [Stopping in time for the deadline](training-deadline.md)
- [How a Learner's rounds stop and end](learner-endings.md)
- [What a save of unsent work costs](saving-work.md)
- [Sites that run for weeks](unattended-sites.md)
- [A kit for a clinic's IT person](site-kits.md)
- [Resting a site, and seeing who holds a round up](steering-sites.md)
- [Many sites from one model](simulating.md)
- [Measuring what a model does with the end of its input](probing-models.md)

## Carried and late work

- [Training on through a round's transfers](training-on.md)
- [How much work to carry](carrying-rule.md)
- [Carrying work without counting it twice](carried-once.md)
- [Carried work on extras survives a load in 16 bits](carried-extras.md)
- [What an upload of carried or resumed work claims](claims.md)
- [Trying to break the carrying of work](carrying-as-a-user.md)

## Deployment and upgrades

- [The shape of the chart](kubernetes.md)
- [Which formats 0.8.0 raises, and which old programs it still serves](formats-of-0.8.0.md)
- [A new policy, and older clients](older-clients.md) (superseded)
- [The code against the programs and libraries that it relies on](libraries.md)

## Measurements of speed and quality

- [The full size, on separate machines](full-size.md)
- [Ten national layers on separate machines](national-slice.md)
- [The brief's own size](brief-size.md)
- [The round on clinic links, at full size](links.md)
- [The cluster's share of the wait](cluster-wait.md)
- [Rounds on one machine, release by release](one-machine.md)
- [Small models, and a site's pull](small-cases.md)
- [Which everyday operation was furthest from its floor](operation-times.md)
- [A benchmark that stops at ready](ready-benchmark.md)
- [A benchmark whose rounds move the weights as training does](true-load.md)
- [Where the time goes](where-the-time-goes.md)
- [Evening out a national round](evening-out.md)
- [The last uploads of a national round](last-uploads.md)
- [Uploads that are late](late-uploads.md)
- [The whole pilot](whole-pilot.md)
- [A cut matrix goes to one worker](cut-matrices-in-workers.md)
- [What the fixes of 0.6.0 cost the stand-in](cost-of-the-fixes.md)
- [What the fixes after 0.7.0 cost](cost-after-0.7.0.md)
- [Figures that the manual gave for earlier releases](earlier-figures.md)
- [Setting up the comparison of methods](training-comparison.md)
- [The runs behind the figures on quality](quality-runs.md)
- [Does it train well over hundreds of rounds?](long-run.md)
- [What the fixes of 0.11.0 cost](cost-of-0.11.0.md)

## Testing

- [The first run on CUDA](first-run-on-cuda.md)
- [The second run on CUDA](second-run-on-cuda.md)
- [Testing the promises under faults](faults.md)
- [Fault runs](fault-runs.md)
- [Faults in folds](faults-in-folds.md)
- [Fault runs of 0.10.0](fault-runs-0.10.md)
- [Fault runs of 0.10.1](fault-runs-0.10.1.md)
- [One failed node and one lost zone, on nine machines](faults-on-nine-machines.md)
- [A delay between zones](delay-between-zones.md)
- [A simulator for the real code](simulator.md)
- [An independent check of the promises](independent-check.md)
- [What the checkers excused](stricter-checkers.md)
- [The promises of 0.7.0, checked from outside](promises-checked.md)
- [Breaking the speed work](breaking-the-speed-work.md)
- [A programme, tried from the manual](programme-as-a-user.md)
- [A review of the code by reading](review.md)
- [A quicker gate](quick-gate.md)
- [Races in the gate](races.md)
- [Making races likely](steady-tests.md)
- [Repeating the tests that had failed now and then](repeated-tests.md)
- [The checks of 0.11.0](checks-of-0.11.0.md)

## The manual

- [A folder for each subject](folders.md)
- [Shorter guides](shorter-manual.md)
- [Where the manual of 0.5.0 contradicted itself](contradictions.md)
- [The manual against itself](manual-against-itself.md)

## Limits and unfinished work

- [Limits that no rule in the cluster can lift](what-a-cluster-cannot-know.md)
- [Open bugs that have no test of their own](open-bugs.md)
- [What the fixes after 0.7.0 have not settled](after-0.7.0.md) (partly superseded)
- [The fixes of the release `54fc1d94`](mended-in-54fc1d94.md)
- [Leads about backups and restores](leads-of-backups.md) (partly superseded)
- [Leads on tokens, the log, erasure, backups and scores](leads-of-identity.md)
- [Leads: admin requests that arrive late or twice](leads-of-late-requests.md)
- [Leads on links, the store and load](leads-of-links.md)
- [Leads on models, the verifier and exports](leads-of-models.md)
- [Leads about recovery and the ledger's members](leads-of-recovery.md)
- [Leads about a Learner's reference model, warm-up and pause](leads-of-references.md)
- [Leads on scores and the dashboard](leads-of-scores.md) (partly superseded)
- [Leads that the fixes to the log, restores and scores left without a test](leads-of-the-log.md)
- [Leads about sites, records, weights and budgets](leads-of-training.md)
