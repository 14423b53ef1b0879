# The fixes of the release `54fc1d94`

The [changelog](../CHANGELOG.md#the-release-of-commit-54fc1d94) has those that ask something of a user. These are the others, and [bugs/](bugs/README.md) has each cause.

## Sites and training

- Work is no longer carried after its site was erased and enrolled again. It could count twice, or come back after it was set aside.
- A site whose confirmed upload a restore or recovery lost sends it again at its next `wait` or `pull`, or is warned if that round is over. `train` no longer sits out a restored round.
- A repeat of a counted push gets its receipt after a pull, whatever the times of its files.
- After a restore, a private site can no longer begin a second budget, upload without noise or send a score, in a new folder or with `--budget`.
- `train` sends no steps on a record that was removed, edited or marked before the upload leaves.
- A `Learner` that pushes the metric `epsilon` sends no losses.
- With `--completions-only`, a prompt longer than `--length` lost its beginning. It now reaches the model whole, also in `evaluate` and `simulate`.
- After a restart or a late push, `train` goes on with the records that are left, and claims exactly those that the upload holds. A `Learner` claims the larger of the two counts.
- SIGTERM in an outage or a pause loses no finished steps. The verifier no longer ends a background pull with a `SystemError`. A restart resumes none that a loop held back.
- A round that is ahead of its version refuses the last round's checkpoint, which took back steps that had counted.
- Late work that began after a restore is carried. `pull --carry` goes on after a take-over by a model of other shapes.
- `train --rounds` counts over all days and models, also under torchrun. With `--hours` it fails if no round counted, and keeps a second `train` out by day.
- A node's fast clock no longer makes `train` miss rounds. `--seed` also seeds dropout. `round.push` takes a Flower client's flags, texts and names.
- `--field` always applies, JSON from a pipe is read as JSON, a number is an answer, and prose in a field like `treatment_to_date` is not dropped. Decoders such as BART's are no longer taught to copy.
- An upload that the cluster lost is not sent again if records have since left `train`'s file. An edit of a chat's `tools` counts as an edit of the record.
- If a restore takes the seal off the open round, the sites that saw it send nothing until `--seal-uploads` is set again.
- `pull --carry` carries the steps after a pushed checkpoint. It no longer carries work whose refusal was lost and then hidden by a late repeat.
- An adapter without a stamp gets its receipt when it is repeated from a copy, or after curl sent it to a kept round or as the site's last upload.
- With `overlap`, a state from before the last push is no longer carried, which took back steps that had counted. `round.callback()` saves no checkpoint while a round is ahead.
- A `Learner` drops late work, and trains the round again, once its data has shrunk. Late work on other targets adds nothing to a claim.
- In `train` and a `Learner`, momentum and decay no longer move a matrix that had no gradient in the round, so it does not count towards `min_sites`. Private training and optimizers with step hooks are left alone. A loop that adds its noise between steps may train its first round twice.
- A training site hears at once of a moved deadline or a close. It is told when a restore puts another of its uploads in the place of an accepted one.
- `train` no longer drops a field such as `"label": false` in silence, also within a message, and sees an edit at the end of a file that has no final newline.
- `pull --carry` drops a save that a crash cut short, and can carry one folder twice at rank 0.
- After an erasure, the repeat of a push that may have counted gets `forgotten`. `--json` on a full disk gives no traceback.
- A checkpoint does not bring back late work that a `Learner` dropped, and `round.callback()` saves none in a round with late work.
- `train` follows a text or JSON Lines file that is being appended to, and leaves out its half-written last line. `pull --carry` lists the whole checkpoints that a killed Trainer left, and goes on without them.
- Some templates put `<think>` only into a prompt: DeepSeek-R1, GLM 4.7, Nemotron 3, OLMo 3 Think, LFM 2.5, and Gemma 4 with its empty thought. `train` now teaches the form in which the export is served, and `exact_match` asks in it.
- `push`, `check` and `pull --carry` turn away a saved model that holds late work which a `Learner` has dropped.
- `train` looks at its records again after a wait in a node's line. SIGTERM just after an edit no longer makes it push a single step.
- A `Learner` loop that adds noise in a closure or between steps no longer needs to push `epsilon` for all its matrices to decay alike.
- A `Learner` that scores in 16 bits (`bf16_full_eval`) no longer rounds the work that it carries, or stops.
- With `overlap`, `save_strategy="best"` saves no checkpoint that the round cannot resume. It skips those evaluations.
- A deadline no longer stops a Trainer or loop before its warm-up has changed the adapter, which ended the program.
- `simulate` takes NaN in a list of rows for an empty cell.
- A folder that turns to another model names an upload that it has not seen published.
- An upload that is sent in pieces no longer counts if its records were removed meanwhile.
- `train --hours` no longer leaves out a last line that grew on an earlier day.
- A late push of an adapter without a stamp is refused without a search of every kept round.
- On a model with `--extras bias`, a `Learner`'s reference is the round's version, under `disable_adapter()` and in TRL's trainers.
- `round.seconds_left` runs out in a round that began ahead of its version. In a single process, it hears of a pause, an early close or a new deadline.
- `pull --carry` of an adapter that left some extras frozen gives one that loads, trains and pushes.
- After a take-over, the repeat of an earlier push ends as `unknown`, not as refused, also after the token is rotated or the move is undone.

## Verifying and exporting

- The verifier matches every parameter, buffer and pulled file with what was published. Other experts, a random head, missing layers, drifting batch norm, an edited pull, a small edit between steps and an embedder's trained step no longer get a proof.
- An optimizer or DeepSpeed engine with stale copies of the adapter stops the run. Before, it could undo earlier rounds.
- Settings that act in inference, such as ESM's `token_dropout` or RoBERTa's padding token, may not be changed at a site.
- A resumed extra that was rounded to 16 bits and widened stops the run. Without proof, a push is refused if its extra shows that rounding, if it names another base, or if it was saved before the pull.
- Embeddings that norm their rows or that a head also reads (MuseGlimmer, Inkling, DeBERTa, Perceiver, DiffusionGemma) are not targets.
- `export --lora` is right for a tied model with one half as an extra, and for FP8 whose last blocks are cut short.
- These right runs now count: a plain load of a checkpoint with mixed dtypes, Flan-T5, a router among the extras, packed experts under FSDP2 or by the thousand, RWKV under a `Learner`, `--quantize` with a linear extra, a kept Trainer with `bf16_full_eval`, and repeated `merge_adapter` before the first step.
- A `Learner`'s save with shared and packed experts loads. `model create` takes `use_weighted_layer_sum` with `--task`, follows `transformers_weights`, and unties a model with fused tensors.
- The verifier judges hooks, patched functions and edited or replaced modules by the model's answers. Those that change them end the proof. Kernels, loggers and training noise keep it.
- It also notices another family's class, a norm that was taken out, a config that changes between steps, a special token that each pass reads, and an optimizer's stale flat, nested or slow copies. A `Learner` notices missing layers and other RoPE frequencies.
- Another `max_position_embeddings` keeps the proof, unless the model's RoPE reads it.
- Without proof, `push` also refuses an adapter that names an earlier pull's base, a quantized copy from before the pull or a copy with stale biases, or that was saved under a pull at another rank.
- The verifier judges a sharded model's patches, a patched activation, a patch inside a `functools.partial`, and a script's own LoRA layer or attention. Under DDP and ZeRO-2, a fault in any process ends the proof.
- These count too: I-BERT with its norms as extras, a `Learner`'s layer that is compiled or checkpointed by itself, and Sarvam or PP-Chart2Table under the class that they borrow.
- The verifier judges a patch by one of transformers' own functions or classes, a patch of GPT-2's `Conv1D` or of an image tower, a change to single positions, and a soft prompt. A hook with trainable weights and a setting that keeps changing are tried again at steps 2, 4, 8 and so on, and at each save.
- The verifier works if DeepSpeed is imported before PEFT. It judges a patched pooler, a tower that pools otherwise, and each call of a hook that it cannot try. It does not hang on a lock of `threading` or `multiprocessing` that the script holds, or read or close a file that a hook or a patch uses.

## The merge, the ledger and recovery

- Updates are multiplied in float64. A rare sum could be just outside 1e-6; now all are within about 1e-7.
- A cut, paused or repeated `recover` gives up nothing that you did not name. An old disk no longer revives a retired ledger, and empty nodes no longer serve as a new cluster.
- A node that returns with writes that a recovery did not know of says so, and stays out. `recover` outlasts a stall of the new ledger.
- `recover` notices a damaged SQLite file, leaves its own host's node running, and trusts no clock. A lossless one drops no late work, and moving the only host locks nobody out.
- Two members of three always make a quorum, and two that rejoin at once make no extra voter.
- `site history` and `site erase` go on past a lost file of the history. A forgotten node no longer counts as a copy of a result.
- A round that waits for a lost upload holds up no third copies. A slow node in an outage no longer restarts the others' sums. `up` with more nodes keeps your edits.
- A node that was down before the ledger was rolled back learns of that from the others, and no longer gives receipts or publishes with their help.
- A node that stops notes its last receipt, so a recovery from its note gives nothing up.
- `nodes forget` refuses a node that keeps the undo of a recovery, and `status` says to keep its disk.
- `model delete` reaches the files under `left/`, and `disk_bytes` counts them. `site erase` reaches the files of rounds that a restore or a recovery gave up.
- A site refuses a ledger that it has seen replaced, so rolled-back hosts get no upload from it.
- A node that last ran 0.6.0 notices a rollback that the ledger has moved past.
- Rounds go on when the other hosts cannot call the host of the ledger's leader.
- `recover` founds its ledger though one member's disk fails, needs no `--from` just because an emptied node has joined, and notices an unreachable member after a second move.
- Three members of five go on while one is emptied and another has died in a rejoin. The first member to be upgraded from 0.6.0 can rejoin with damaged data.
- No member starts beside one that runs the ledger as it was before it grew.
- `recover` names the admin's changes that it gives up, also after an erasure or in a long log.
- Every start is now measured against promise 6. A float16 checkpoint with float32 sites could start 2.6 units off in a matrix whose weights were all under 1e-7.
- A merge whose sum is not finite fails, and `status` says so.
- Extras and uneven ranks no longer take a node past its `memory_bytes`.
- A node's memory no longer grows with each round of a large fleet.
- A model from before 0.7.0 with a large embedding of odd vocabulary needs no larger a node than it did, up to a `max_rank` of 128.
- Uploads are acknowledged while syncs are slow on every node.
- Nodes that share a disk leave the ledger's room free.
- Nodes no longer freeze at the close of a round with thousands of experts.
- A blob whose copies are all damaged, each in another part, is put together.
- A nearly full disk keeps as many cut uploads as it can, and staged pieces do not wait behind slow uploads.
- An adapter of 65,536 matrices can be pushed, and a restore takes up to 2 GiB of facts.
- Nodes that missed what a rollback lost stop as soon as they hear of it, from another node or through a client. A node saves its witness before it gives a receipt.
- `recover --prune` also deletes the given-up and erased uploads of a node that missed the recovery.
- Sites wait, also after a take-over, and no longer give up, between `recover --from snapshot:ID` and the `restore`.
- A recovery or restore keeps an upload that was accepted again after its erasure was undone.
- A node keeps nothing of a transaction that it cannot read in full.
- After a recovery from an older copy, what had since expired no longer counts as lost, so audits and drains work.
- A scale between 0 and 1e-20 is refused. Such an update could be merged as zero.
- Replacing a second dead ledger host no longer stops the cluster if the first replacement was never pruned.
- `recover` and its `--prune` name the uploads that a snapshot lacks, since they are sealed or an owner took it. `--list` also names a snapshot's gaps.
- A recovery to before a deletion and a restore keeps the model's scores, and the versions that a site since erased was in. It names a missing file of scores, site history or log.
- `recover` names the expired versions that it drops, also under `--best`, and drops none while a node does not answer. It waits out an election before it reads a damaged member.
- `recover --prune` reaches the given-up files of a draining node, and of one that was killed inside a prune. It names a node that refuses the working ledger.
- If nodes have read different weights for an upload, `status` says so and names the way out.

## Backups and scores

- A snapshot that was taken while many sites sent scores can be restored, also one that 0.7.0 took.
- `backup` reads the files that it reuses, and replaces damaged ones. `snapshot prune` reads those that it relies on, and no longer deletes a whole snapshot in favour of one that lacks a file. A restore takes the missing scores and log lines from the earlier snapshot.
- A deletion on one cluster no longer outranks the same model on another, in `restore`, `prune` or `--forget`. A cluster that went back no longer outranks a snapshot from before 0.7.0.
- `restore` brings back lost lines of the log, even if no model is missing, and `log --verify` then passes. It no longer drops lines that differ only in a name, or adds lines that a recovery gave up.
- A damaged label no longer ends an encrypted backup. In S3, a delete that lands late harms no later backup, and stores that do not know `aws-chunked` work. A prune frees a disk that is wholly full. `--forget` beside a prune brings no snapshot back. New snapshots list no upload that was sealed after it was copied.
- The best version is no longer deleted while scores are coming in, while they cannot be read, or while few sites take part. Deleting a version does not change which is best.
- `--plateau` ends a programme only once the scores are in, and only by sites that scored both versions. Means that differ only by rounding are a tie.
- `status` and `--version best` name a newer version that was never compared with the best.
- A site's last score counts, whichever node is paused or clock is wrong. A score of a withdrawn merge is not filed under the published one, and none outlives its site's erasure.
- `scores report` no longer calls an improving site worse, and agrees with the dashboard.
- `evaluate --follow` scores every kept version since it began, also after a take-over, and again after a restore. A score that is cut off no longer ends it.
- `audit` checks the manifest of a version from which a site was erased, and exits with 5 for a version that expired meanwhile.
- Large malformed scores no longer overrun a node's memory, and idle models with `--best` no longer slow it.
- The restore of an old snapshot no longer gives up lost lines of the log that another snapshot has, or logs a name that a later snapshot has erased.
- A cluster notices that its backup's storage was put back. A plain `restore` is refused, and the next `backup` says so once.
- A plain `restore` sees that the cluster lost an upload which a snapshot from before 0.7.0 has.
- A `snapshot prune --drop` that was cut can be repeated. A prune deletes the draft of a killed backup's snapshot. A killed `--forget` brings no dropped snapshot back.
- `erase --backup` names a backup that has yet to copy anything.
- A restore keeps a later `--seal-uploads`. A model whose sites are locked counts as stalled. A cut `backup --forget` can be repeated on a new cluster.
- The best version follows new scores while a node is cut off.
- A backup to S3 no longer succeeds beside a prune whose list it cannot fetch. A cut read from S3 goes on where it was.
- A backup that has lost every snapshot raises the alarm `backup_lost`. A delayed note of a backup hides no loss.
- A restore that 0.6.0 or earlier has finished can be repeated after the upgrade. It advised deleting the model.
- A model that waits for its restore, or whose restore or creation was cut, counts as stalled. `status` lists those not yet begun in `models_to_restore`. A cut restore no longer keeps other models' records in the ledger.
- No clock decides between two scores of a site that race at two nodes. The ledger has one more small key for each site that scores.
- A best version that changes back and forth no longer puts off `--plateau`.
- Unpinning, lowering `keep_versions` and cancelling a request for scores first rank the last scores, so they cannot cost the best version.
- `audit` reports a damaged copy until it is replaced.
- A restore keeps what was made stricter after its snapshot, and names it: `epsilon`, `--hold`, `--min-sites`, caps and the checks on uploads. That holds after `recover --from snapshot:ID` too.
- A prune keeps a snapshot without models if no other has its log. A seal or an erasure during a backup no longer fails it.
- A slow clock no longer keeps the cluster from noting its last snapshot, or puts a node's runs out of order.
- `site history` names its gap also after a restore that lacks a file.

## Tokens, erasure and the log

- A node refuses a query field or a body that the route does not take. A misspelt condition was ignored, and could discard a round.
- A curl form with another site's training is refused, as `push` refuses it. A form's refusal is final for every earlier attempt.
- A revoked or replaced token has ended for every model, also after a take-over, a restore or a recovery. `site revoke` at a model that the site has left names the model that has it.
- A revocation is confirmed only once the node has noted it on its disk. It also ends a download behind the supplied nginx cache. `site list` calls locked tokens `unconfirmed`.
- A restore takes no site from a live model. A late take-over undoes nothing, and a late enrolment brings no erased name back. An unrelated model no longer bars an erasure. A site that was erased while its model was deleted stays out after a restore.
- A changed `--token-lifetime` applies to every token that has not expired. A `metrics` token can replace itself.
- One wrong clock no longer expires or revives tokens, stops a sampled round, silences the alerts on rounds and backups, or pins a site's last error. An ended programme draws no more sites.
- `ExactmergeSiteFlagged` also fires for a version that was just published.
- `log --head` fails on a line that was put in before the head. A cut `log.jsonl` or `scores.csv` shows as cut behind a default nginx.
- Weight decay alone no longer counts towards `min_sites` for a matrix, so it cannot hide that one site trained an expert.
- A round that repeats a discarded version which a site had fetched is flagged. An erasure takes no flag away. Thousands of flagged sites no longer stop the rounds.
- `site erase` can be repeated, and works for a deleted model whose name is in use again. `--backup` also names snapshots that have the name only in their log, and a backup that is still copying. `snapshot prune --drop` takes the time in an id.
- The ETag of a version's receipts changes with an erasure.
- A revocation, rotation or erasure at a site's old model ends its token at a deleted model that had taken it over.
- An erasure holds for a later snapshot than the one that the model was restored from, and is refused while a restore is unfinished.
- A restore on a second cluster no longer ends a valid token.
- Tokens are renewed while the nodes' clocks are evenly split.
- By plain HTTP, an admin can repeat the rotation of its own token for five minutes, and a repeat during `cluster rotate` gets the same token.
- `log --head` fails on a forged restore. A restart loses no count of refused calls.
- After a recovery from before an erasure, the site's uploads to published rounds stay erased, and `audit` does not call them lost.
- `site erase` also deletes the site's refused, cut and staged uploads, without waiting for the round to end.
- A push that was refused as `moved`, or as a form without a start, cannot count later.
- A delayed `site erase` no longer erases a site that got the name later. A refused take-over, creation or enrolment cannot happen later.
- A restore on a rebuilt cluster keeps out the sites that were erased or revoked since. A node that was cut off no longer logs an erased name.
- A restore adds no line of the log twice, and puts lost lines back in their places. A head also fixes the order of the lines. `log --follow --after N` fails if the log has no line N.
- A region's nginx no longer keeps a held version, which it could give to any site after an exclusion.
- `site erase` says which snapshots the log cannot know. A repeated `site import` keeps the tokens of sites that were taken over.
- `site erase` reaches the files of a site that was enrolled after the snapshot which was restored.
- A restore's late request gives up no file of the log. A repeated enrolment gets its token while another site is being erased.
- A score whose token ends while it is under way does not count, nor does the body of a restore whose admin was revoked meanwhile.
- A restore no longer revives a revoked token from a snapshot that has a gap, after a recovery to when the model was deleted, or beside a site named like "Sisters of Mercy (North)". It follows later take-overs to a revocation.
- A token that was ended after its model's deletion stays ended through a recovery, or a restore of the model that the site came from.
- A restore spares a token that was issued after a recovery, and a site whose name was only erased from its deleted old model.
- Nodes' logs name no site. A late restore by a client of 0.7.0 brings no erased name back into the log.
- A snapshot keeps the ended tokens of models that it lacks. If it has to take a model from an earlier snapshot, it leaves out the uploads of sites that were erased since.
- A round that comes back from before an erased site's upload waits for the admin.
- Going back to a backup no longer revives a site that was erased after its model's deletion.
- A recovery spares a site that was enrolled after it, and a namesake's token at an unrelated model. A restore no longer calls a namesake erased.
- A restore keeps later safeguards, and a site's own cap and `epsilon`, through a wrong recovery, a take-over and the upgrade from 0.7.0. A model's deletion takes longer if thousands of sites have limits of their own.
- A model's deletion changes a recovery's mark, so `recover` asks again.
- Going back to a snapshot no longer revives a token that was ended after the deletion of the model that had taken it over.
- A node that is cut off no longer serves a version's receipts, which could name an erased site.

## Links and the dashboard

- A waiting site outlasts a node's crash behind nginx, a web proxy's 429, and a proxy's own page or 404 during an outage.
- A pull gets past a file that is too short in a cache. A slow push is no longer cut while its bytes move.
- Time in a node's queue uses up no `--patience`.
- A push leaves a frozen node behind haproxy or nginx in about 10 s, not 55 s. A push in pieces gets past unfit nodes behind a balancer that ignores `/ready`.
- Tokens are renewed during a long pull or push. `login` follows a CA file that is a link.
- One node of three steps aside once it has been far slower than the others for 10 s.
- The dashboard says what `status` says, drops an erased site, keeps its sort under a search, skips no site between pages, and keeps the focus. A site's page shows its turn, a rollback and a take-over.
- `bench` no longer refuses its own uploads with 50,000 sites, and gives the cause of a refusal.
- The files of `pull.tar` have their version's date. A form's `targets` is checked against its stamp. A host's own node.toml outranks the chart's `settings`.
- A download that moves slowly through a small window is no longer reset after a minute.
- The region's nginx no longer cuts a slow reader of its cache.
