# Bugs, by subject

Each note tells of one bug: how it was found, its cause, its fix and its test. [The design notes](../README.md) have their own index.

A note describes the code of its day, so what it calls open may have been mended since. [The README](../../README.md#known-issues) leads to the bugs that are open today.
A note is marked as superseded if a later design has replaced its fix or mended what it left open. Its opening lines name that design.

- [The merge and its audit](#the-merge-and-its-audit)
- [Rounds, policies and status](#rounds-policies-and-status)
- [Receipts and repeated pushes](#receipts-and-repeated-pushes)
- [A site's pulls, pushes and waits](#a-sites-pulls-pushes-and-waits)
- [Verifying a start](#verifying-a-start)
- [A script's own hooks and patches](#a-scripts-own-hooks-and-patches)
- [Models, adapters and exports](#models-adapters-and-exports)
- [Training records and chat templates](#training-records-and-chat-templates)
- [Training with `train` or a `Learner`](#training-with-train-or-a-learner)
- [Carried and late work](#carried-and-late-work)
- [Privacy and exposed updates](#privacy-and-exposed-updates)
- [Scores and the best version](#scores-and-the-best-version)
- [The dashboard](#the-dashboard)
- [Tokens and take-overs](#tokens-and-take-overs)
- [Erasing a site](#erasing-a-site)
- [The admin log](#the-admin-log)
- [Backups and restores](#backups-and-restores)
- [Recovery and rollbacks of the ledger](#recovery-and-rollbacks-of-the-ledger)
- [The ledger's members](#the-ledgers-members)
- [Disks and stored files](#disks-and-stored-files)
- [Draining and replacing nodes](#draining-and-replacing-nodes)
- [Networks, proxies and caches](#networks-proxies-and-caches)
- [Memory and load](#memory-and-load)
- [Deployment and upgrades](#deployment-and-upgrades)
- [Tests and benchmarks](#tests-and-benchmarks)

## The merge and its audit

- [`audit` exited with 3 if its inputs expired as it ran](audit-exit-when-inputs-expire.md)
- [`audit` reported damage during a drain](audit-fails-during-drain.md)
- [`audit` failed a tensor below float16's least normal number](audit-false-alarm.md)
- [An audit reported damage for a version that had expired](audit-of-expired-version.md)
- [An audit passed while a damaged copy awaited its repair](audit-passes-a-disowned-copy.md)
- [`audit` passed a version of which a part was lost](audit-passes-lost-version.md)
- [An audit passed with damaged copies of a manifest](audit-skips-moved-manifest.md)
- [`audit` accepted either of two measures for every version](audit-takes-the-lesser-error.md)
- [`audit` failed a round whose mean update was lost in float64's noise](audit-uneven-weights.md)
- [Rounded uploads were biased in matrices with few rows](biased-rounding.md)
- [A weight beyond float32 was pulled as Inf](dense-base-pulled-as-inf.md)
- [The rounding of a pulled adapter was added in every round](drift-with-odd-scale.md)
- [An erased float16 matrix was pulled as zeros](erased-float16-starts-at-zero.md)
- [The integer kernel could meet an instruction that its machine hides](hidden-avx512-sets.md)
- [The grid of last resort was published without a measure](last-resort-is-not-measured.md)
- [A start that is pulled at a second scale had other bytes than at other sites](marked-start-has-other-bytes.md)
- [A sum outside 1e-6 was trusted](probes-miss.md)
- [The probes trusted a sum of parallel components](probes-trusted-parallel-components.md)
- [A receipt overstated its rounding error](receipt-overstates.md)
- [A second attempt to finish a shard left the round's update out](second-attempt-drops-the-update.md)
- [A large matrix's start was only likely to be within a unit](start-only-likely-within-a-unit.md)
- [A start was over a unit off at some ranks](start-over-a-unit.md)
- [A component with tiny values was dropped by the rounding](tiny-factor-rounding.md)
- [A tiny head was left out of what sites pulled](tiny-head-dropped.md)
- [An update with a tiny scale was merged as zero](tiny-scale-is-merged-as-zero.md)
- [A batch could be balanced twice](batch-balanced-twice.md)

## Rounds, policies and status

- [The first round drew no sample, or a paused site](first-draw-on-an-old-view.md)
- [An `Admin` aimed a new call at an old round](admin-aims-new-call-at-old-round.md)
- [An `Admin` called a new model behind its predecessor](admin-stuck-behind-after-model-made-anew.md)
- [A change that had been made could be called refused after a node's `behind`](behind-taken-for-no-effect.md)
- [A round that waited over a disputed weight named another cause](disputed-weight-is-not-named.md)
- [A dominant claim held up every round that was discarded](dominant-claim-holds-up-every-round.md)
- [Two wrong claims bore each other out in a round with no precedent](two-wrong-claims.md)
- [`status` gave no cause for a merge that kept failing](failing-merge-is-not-named.md)
- [A close on a false condition passed once its round was published](false-close-passes-after-publish.md)
- [A restarted node with a fast clock closed the round at once](fast-clock-closes-round.md)
- [A fast clock pinned a site's last error](fast-clock-pins-last-error.md)
- [`--json` on a full disk ended with a traceback](full-output-gives-a-traceback.md)
- [`site import` read a cap a thousand times too high](import-cap-thousand-times-too-high.md)
- [An admin's change by plain HTTP could undo a later one](late-change-by-plain-http.md)
- [A late `site import` reached a later model of the same name](late-import-reaches-later-model.md)
- [Two limits were lower than what other limits allow](limits-below-other-limits.md)
- [A model whose sites were locked raised no alert](lock-raises-no-alert.md)
- [A locked model raised no alert](locked-model-raises-no-alert.md)
- [An update could hide from `max_update`](max-update-passed.md)
- [A misspelt condition was ignored, and uploads were discarded](misspelt-condition-ignored.md)
- [One book that could not be bound kept the others in the ledger](one-book-stops-the-others.md)
- [One wrong clock silenced the alerts on rounds and backups](one-clock-silences-alerts.md)
- [A slow clock stopped a sampled round](one-clock-stops-a-draw.md)
- [A rollback that was overtaken reported success](overtaken-rollback-reports-success.md)
- [Two nodes that reached only the ledger held up a round](pair-cut-from-peers.md)
- [A refused change made later ones need a revision](refusal-bars-plain-changes.md)
- [A close that had been refused closed the round later](refused-close-takes-effect.md)
- [A refused enrolment left sites enrolled](refused-enrolment-takes-effect.md)
- [A repeated exclusion was called too late](repeated-exclusion-called-too-late.md)
- [A rollback went on needing a revision that it had](revision-required-for-good.md)
- [A rollback gave up a version whose fold would have ended](rollback-gives-up-a-fold-that-would-end.md)
- [After a short round, every update is an outlier](short-round-makes-every-site-an-outlier.md) (superseded)
- [A site's text forged lines in the admin's list of refusals](site-text-forges-refusal-lines.md)
- [After a round of small claims, every site is refused](small-claims-block-every-site.md) (superseded)
- [Rounds could wait with no cause in `status`](status-misses-causes.md)
- [`status` did not say what a rollback waited for](stuck-rollback-not-explained.md)
- [A rollback that had to wait starved other models](stuck-rollback-starves-other-models.md)
- [An export waited two minutes for a fold that had not begun](export-waits-for-a-crowd.md)
- [Quick rounds showed no bytes](quick-rounds-show-no-bytes.md)
- [A round's bytes stopped counting after a restart](bytes-after-a-restart.md)
- [Folded versions had no turnaround](folded-versions-have-no-turnaround.md)
- [A cap for one site let another's wrong claim through](cap-bears-out-anothers-claim.md)

## Receipts and repeated pushes

- [A push that had counted was called refused after an erasure](counted-push-refused-after-erasure.md)
- [A push that counted was called refused after a take-over](counted-push-refused-after-take-over.md) (partly superseded)
- [After an upgrade, a counted upload was told that it had not counted](counted-upload-denied-after-upgrade.md)
- [A curl push that had counted was refused when repeated](curl-repeat-refused-though-counted.md)
- [A form that added `assume_start=true` was refused as its earlier attempt](curl-vouching-refused.md)
- [A form that had counted was refused after a later upload, or once its start had expired](earlier-form-refused.md) (partly superseded)
- [A form with another site's training counted twice](form-of-another-sites-pull.md)
- [An adapter that curl had brought in was refused in a workspace that had pulled since](form-repeated-from-workspace-refused.md) (partly superseded)
- [A late repeat hid why the work had been refused](late-repeat-hides-a-refusal.md)
- [A late site searched for so long that it was late again](late-site-searches-itself-late.md) (partly superseded)
- [A lost upload went unnoticed once its round was published](loss-goes-unnoticed.md)
- [With a lost upload and a new epsilon, `wait` and `push` each advised the other](lost-upload-barred-by-epsilon.md)
- [A lost upload was given a receipt and not stored](lost-upload-gets-receipt-after-upgrade.md)
- [A cut-off node gave a receipt for an upload that was set aside](receipt-after-set-aside.md)
- [A refused adapter counted in another coding](refusal-not-final-across-codings.md)
- [Two refusals were not final](refusals-that-were-not-final.md)
- [A refused form counted](refused-form-counts.md)
- [A counted push was called refused by the time of its file](repeat-judged-by-file-time.md) (partly superseded)
- [A repeat in another coding did not resend a lost upload](repeat-push-does-not-resend.md)
- [The repeat of a push that had counted was called refused](repeat-refused-after-pull.md)
- [A push that counted was called refused after a take-over and a new token](repeat-refused-after-take-over-and-new-token.md) (partly superseded)
- [A site was not told that a restore had lost its upload](restore-loses-upload-silently.md)
- [The same factors from memory counted in two rounds](same-factors-count-twice.md)
- [The repeat of a push that was set aside was blamed on its start](set-aside-called-wrong-start.md)
- [A form that was set aside was told that its start was wrong](set-aside-form-called-wrong-start.md)
- [New training got the receipt of an undone round](undone-round-reported-as-pushed.md)
- [An upload that counted with `--assume-start` was called refused when repeated without it](unvouched-repeat-refused.md)
- [An adapter counted again after a take-over](adapter-counts-again-after-take-over.md)
- [An adapter with extras counted in two rounds](adapter-with-extras-counts-twice.md)
- [A pack that counts is refused as `moved` after a take-over](counted-pack-is-refused-as-moved.md)
- [Two refusals left without a look at the receipts](counted-push-is-refused-before-the-lookup.md)
- [A form had another name than the same adapter's pack](form-has-another-name-with-groups.md)
- [A rollback that gave a version up forgot its receipts](give-up-forgets-receipts.md)
- [A node that was behind refused a resumed site as paused](stale-node-refuses-resumed-site.md)
- [Factors from memory counted in every round, if they were vouched for](vouched-factors-count-twice.md)
- [A last node refused the receipts of published rounds](last-node-refuses-old-receipts.md)

## A site's pulls, pushes and waits

- [A folder with a whole adapter under `runs/` was called cut short](adapter-under-runs-called-cut-short.md)
- [Every file in pull.tar was dated 1970](archive-dated-1970.md)
- [`check` passed adapters that `push` refused as repeats](check-passes-repeats.md)
- [`check` passed an adapter that `push` refuses](check-passes-stale-adapter.md)
- [A cut pull left a copied workspace with no start](copied-workspace-loses-start.md)
- [A fetch ahead held up another process's pull](fetch-ahead-holds-up-a-pull.md)
- [A spill kept an earlier client from saying to upgrade](spill-hides-the-upgrade.md)
- [Ctrl-C could be lost, and `wait` went on](ctrl-c-lost.md)
- [A flipped bit in a site's history was taken for a restore](damaged-history-blames-a-restore.md)
- [A dangling link in the base stopped every pull](dangling-link-stops-every-pull.md)
- [`push_factors` gave Python's own errors for what is no array](factors-of-other-types.md)
- [A form's `targets` was ignored](form-ignores-targets.md)
- [A form was judged by a version that was still held](form-reads-held-version.md)
- [A forked worker kept the lock of its killed parent](orphan-keeps-pull-lock.md)
- [A push read an oversized file into memory before refusing it](oversized-adapter-read-whole.md)
- [A whole adapter in `adapter_model.pt` was called cut short](pickled-adapter-called-cut-short.md)
- [A pull between loading the base and the adapter gave a mixed model](pull-between-base-and-adapter.md)
- [No pull worked on a share that lets no one set times](pull-needs-to-set-times.md)
- [A pull was refused since its version had just expired](pull-refused-by-expiry.md)
- [A pull that had succeeded exited with 4, and its repeat skipped the round](pull-wait-done-but-unavailable.md)
- [A site's history hid its gap after a restore](restored-history-hides-its-gap.md)
- [A pull destroyed an adapter that it said it had set aside](set-aside-overwritten.md)
- [`pull.tar` was cut where it should have named an overflow](tar-overflow.md)
- [A site's thread failed once the main thread had ended](thread-outlives-main.md)
- [Two models in one folder shut the younger one's site out](two-models-false-behind.md)
- [An unreadable start blocked a push for good](unreadable-start-blocks-push.md)
- [A push failed when a folder beside the adapter was deleted](vanishing-neighbour-fails-push.md)
- [A wait that began during an outage gave up](wait-begun-in-outage.md)
- [`wait` did not say that an upload was left behind](wait-is-silent-on-a-given-up-model.md)
- [A site was not told that a restore had undone its version](waiting-site-misses-restore.md)
- [A site waited for a round that it had missed, even after a restore](waits-for-missed-round-after-restore.md)
- [A withdrawn merge was served as the published version](withdrawn-merge-served-as-version.md)
- [The cache of a fetch ahead takes the next pull's room](cache-takes-the-next-pulls-room.md)
- [After `check FILE`, `pull --wait` skips a round](check-makes-pull-skip-a-round.md)
- [A flipped bit in a kept start keeps its upload out](damaged-count-keeps-an-upload-out.md)
- [A Learner's own fetch ahead makes its next load fail](fetch-ahead-fails-the-next-load.md)
- [A dead node's failure hid what a live one had said](last-failure-hid-the-cause.md)
- [A resumed site and its round wait for each other](resumed-site-waits-for-its-round.md)

## Verifying a start

- [A setting that the published config lacks went unseen](added-config-setting-passes.md)
- [Factors that were drawn from one seed in each round erased the round before](afresh-from-one-seed.md) (superseded)
- [A run in another family's class, or a Learner with fewer layers, was verified](another-familys-class-verified.md)
- [A Learner refused a base that was cast twice](base-cast-twice-refused.md)
- [An adapter on a base that was kept in memory was accepted](base-kept-in-memory.md) (superseded)
- [An earlier base passed if the pulled one had ever been read, wholly or in part](base-read-before-the-last.md) (superseded)
- [Batch norm's statistics moved in a verified run, and were lost](batch-norm-drift-verified.md)
- [A short break between nodes let a resumed checkpoint through](blip-skips-start-check.md) (superseded)
- [A type that borrows a class got no proof when loaded by it](borrowed-class-gets-no-proof.md)
- [LoftQ and PiSSA were merged in round 1 after the default pull](borrowed-start-in-round-1.md) (superseded)
- [A busy cache let a resumed checkpoint through](busy-node-skips-start-check.md) (superseded)
- [Changes to a few frozen entries went unseen](clipped-outliers-unseen.md)
- [A setting that changed after the first step was verified](config-changed-between-steps.md)
- [Importing DeepSpeed before PEFT lost the proof](deepspeed-before-peft-loses-the-proof.md)
- [An update that was discarded came back with its checkpoint](discarded-update-returns.md)
- [A site that trained against the others was refused as having rounded its extra](dissenting-extra-refused.md)
- [An earlier base passed when the card named it otherwise](earlier-base-by-another-name.md) (superseded)
- [A pull that was edited on disk passed for the start](edited-pull-verified-against-itself.md)
- [The manual's recipe for extras uploaded a cast as training](extra-cast-erases-rounds.md)
- [An extra that went through both 16-bit dtypes sent a cast as training](extra-cast-twice.md)
- [A router among the extras never got a proof](extra-with-buffer-unproven.md)
- [Under noatime, a failed pull hid a stale base](failed-pull-hides-a-stale-base.md) (superseded)
- [A checkpoint of few components passed where its start had the same weights](few-signs.md)
- [A model that had been cut to half its layers was verified](fewer-layers-verified.md)
- [A fresh adapter passed once the site had pulled again at rank 0](fresh-adapter-after-rank-change.md) (superseded)
- [A frozen tensor that had been through both 16-bit types was taken for a changed one](frozen-tensor-cast-twice.md)
- [Very hard training at rank 1 was refused, with no way out](hard-training-refused.md)
- [An honest float32 extra was refused as rounded](honest-extra-called-rounded.md)
- [I-BERT with its norms as extras got no proof](i-bert-extras-get-no-proof.md)
- [A Learner pushed an adapter that LoftQ had started](learner-accepts-loftq.md)
- [A Learner accepted another end token](learner-end-token.md)
- [A Learner misread the config of a type that borrows a class](learner-misreads-a-borrowed-config.md)
- [LoftQ applied in place was merged as if it were training](loftq-in-place.md) (superseded)
- [LoftQ passed where it had replaced only some layers](loftq-in-some-layers.md) (superseded)
- [A longer context ended a right run's proof](longer-context-lost-its-proof.md)
- [Deleting the base to make room had an honest push refused](low-disk-pull-refuses-honest-push.md) (superseded)
- [Five rounds of merging and unmerging stopped a right run](many-unmerges-stop-a-right-run.md)
- [A plain load of a checkpoint with mixed dtypes was refused](mixed-checkpoint-plain-load-refused.md)
- [An earlier base passed if it was loaded through a second mount](mounted-base-taken-for-a-copy.md) (superseded)
- [At rank 0, a checkpoint from before the last upload counted again](older-checkpoint-at-rank-0.md) (superseded)
- [A site on transformers 4 trained another model, and was verified](older-transformers.md)
- [One fresh matrix among right ones passed after hard training](one-fresh-matrix.md) (superseded)
- [One read of the base on the host has every later push from a read-only mount refused](one-read-bars-rank-0-for-good.md) (superseded)
- [The original base passed when the folder had no card](original-base-named-in-config.md) (superseded)
- [Under DDP, only the saving process was heard](other-process-is-not-heard.md)
- [The signs hid a checkpoint that was resumed at rank 0](pulled-checkpoint-at-rank-0.md) (superseded)
- [On a GPU, a stale quantized base trained on instead of being stopped](quantized-codes-on-two-devices.md)
- [A task type hid a class that drew its head at random](random-head-passes-with-task-type.md)
- [An adapter that was trained against a random head was merged](random-head-verified.md)
- [An honest adapter of rank 1 is refused even with `--assume-start`](rank-1-cannot-be-vouched-for.md)
- [A trainer that saw its base through a read-only mount was refused](read-only-base-refused.md) (superseded)
- [Packed experts and buffers were never compared](rearranged-weights-never-compared.md)
- [A base named by a relative path was compared only from the trainer's directory](relative-base-never-compared.md) (superseded)
- [A checkpoint counted again after a change between a pulled and a fresh adapter](resumed-across-rank-0.md) (superseded)
- [At rank 0, a checkpoint that was resumed for long passed, which 0.5.0 refused](resumed-at-rank-0-now-passes.md) (superseded)
- [At rank 0, a checkpoint that was resumed for a few steps counted again](resumed-at-rank-0.md) (superseded)
- [A resumed checkpoint hid behind layers that nobody trains](resumed-behind-idle-layers.md)
- [The rounding of a resumed extra was merged as training](resumed-extra-rounded.md)
- [A checkpoint that is resumed under another alpha multiplies the earlier rounds](resumed-under-another-alpha.md) (superseded)
- [A pulled checkpoint counted again at rank 0 with fewer targets](resumed-with-fewer-targets.md) (superseded)
- [An update that was rolled back came back with its checkpoint](rolled-back-update-returns.md)
- [Honest training at rank 0 is refused as PiSSA](same-seed-taken-for-pissa.md) (superseded)
- [The same training is refused after a discard](same-training-after-a-discard.md)
- [`push` compared two settings of a saved config](saved-config-ignored.md)
- [Matrices that were never trained excused a changed scale](scale-change-outvoted.md)
- [The verifier's search broke a pull in another thread](search-breaks-a-pull.md)
- [Tokens were not compared with a SentencePiece vocabulary](sentencepiece-vocabulary.md)
- [A setting that acts in inference was taken for noise in training](setting-acts-in-inference.md)
- [Packed experts under FSDP2 got no proof at some ranks](sharded-experts-unproven.md)
- [A small edit of the base between two steps went unseen](small-edit-of-base-unseen.md)
- [Matrices that PEFT did not load passed beside those that it did](some-matrices-from-one-seed.md) (superseded)
- [An old fresh adapter passed in a new workspace](stale-adapter-in-new-folder.md) (superseded)
- [A base whose biases alone were stale passed above rank 0](stale-biases-pass.md) (superseded)
- [A stale copy of the base passed between the two matrices that were compared](stale-copy-between-probes.md) (superseded)
- [An optimizer's stale copies undid earlier rounds in a verified run](stale-master-copies.md)
- [A quantized copy of an old base passed in every round](stale-quantized-base-passes.md) (superseded)
- [A stamp for many experts did not fit into a proof](stamp-outgrows-proof.md)
- [A chat template with other line breaks passed](template-whitespace.md)
- [A lightly tuned copy of the base passed for the checkpoint](tuned-bf16-base-passes.md)
- [Factors on a layer that the model never calls were merged](uncalled-layer-merged.md)
- [PiSSA that was not converted added the base's principal components to it again](unconverted-pissa-accepted.md) (superseded)
- [Uneven training at rank 1 or 2 was refused](uneven-training-refused.md)
- [Without a proof, an extra's rounding was merged as training](unproven-rounded-extra.md)
- [Without a proof, an adapter that stated an earlier start was merged](unproven-stale-base.md)
- [The untouched pull of a Flan-T5 was called another model's](untied-t5-called-wrong.md)
- [ZeRO and fused AdamW hid a base weight that was trained](zero-hides-trained-base.md)
- [An FSDP run that resumed by torch's recipe lost its proof](sharded-resume-loses-its-proof.md)
- [A stale DeepSpeed engine without ZeRO undid earlier rounds in a verified run](stale-engine-without-zero.md)

## A script's own hooks and patches

- [Cached image features lose the proof](cached-image-features-lose-the-proof.md) (superseded)
- [A hook that failed in the probe was verified](failing-hook-is-passed-over.md) (superseded)
- [A hook on the last tokens was verified](hook-on-the-last-tokens-is-verified.md) (superseded)
- [A hook that acts after training loses the proof](hook-that-acts-after-training-loses-the-proof.md) (superseded)
- [A hook that removed itself crashed the run](hook-that-removes-itself-crashes-the-run.md) (superseded)
- [The verifier's outline missed two changes](outline-misses-two-changes.md)
- [A hook that starts at zero was verified](hook-that-starts-at-zero-is-verified.md) (superseded)
- [The probe misjudged two hooks](hooks-in-the-probe.md) (superseded)
- [Hooks that swap weights were verified](hooks-that-swap-weights-are-verified.md) (superseded)
- [A later try refused right runs](later-try-refuses-right-runs.md) (superseded)
- [A lock that no hook takes loses the proof](lock-that-no-hook-takes-loses-the-proof.md) (superseded)
- [A logger on each layer stalled the run](logger-on-each-layer-stalls-the-run.md) (superseded)
- [A patch that only logs lost the proof](logging-patch-loses-the-proof.md) (superseded)
- [A noise hook lost its proof by a variable's name](noise-hook-loses-its-proof-by-a-name.md) (superseded)
- [A wrong attention under Ulysses was verified](own-attention-under-ulysses-is-verified.md) (superseded)
- [A script's own LoRA layer was verified](own-lora-layer-is-verified.md) (superseded)
- [Padding in a hook lost the proof](padding-in-a-hook-loses-the-proof.md) (superseded)
- [A patch by a library's own function was verified](patch-by-a-library-function-is-verified.md) (superseded)
- [A patch that was gone before the backward pass went unnamed](patch-gone-before-the-backward-pass.md)
- [A patch inside a partial was verified](patch-inside-a-partial-is-verified.md) (superseded)
- [A patched activation was verified](patched-activation-is-verified.md) (superseded)
- [A run on a patched model was verified](patched-forward-was-verified.md) (superseded)
- [A patched pooler was verified](patched-pooler-is-verified.md) (superseded)
- [A patched image tower was verified](patched-tower-is-verified.md) (superseded)
- [Pooling at the last token loses the proof](pooling-at-the-last-token-loses-the-proof.md) (superseded)
- [The probe's limits misjudged pretrained models](probe-limits-misjudge-real-models.md) (superseded)
- [The probe overwrote what a script's hook keeps](probe-overwrites-what-a-hook-keeps.md) (superseded)
- [The probe's pass stayed in a running mean](probe-stays-in-a-running-mean.md) (superseded)
- [The probe undid a signal handler's write](probe-undoes-a-signal.md) (superseded)
- [The probe read and closed a script's files](probe-uses-up-a-file.md) (superseded)
- [A setting that rose slowly was verified](ramped-setting-is-verified.md) (superseded)
- [A script's own attention was verified](registered-attention-is-verified.md) (superseded)
- [A save hangs once a patch's thread has ended](save-hangs-once-a-patchs-thread-has-ended.md) (superseded)
- [A save under a lock hung](save-under-a-lock-hangs.md) (superseded)
- [A semaphore that is a signal loses the proof](semaphore-as-a-signal-loses-the-proof.md) (superseded)
- [A patch of a sharded model was verified](sharded-patch-is-verified.md) (superseded)
- [A soft prompt was verified](soft-prompt-is-verified.md) (superseded)
- [A tower that pools otherwise was verified](tower-that-pools-otherwise-is-verified.md) (superseded)
- [A trained hook is not tried at the save](trained-hook-is-not-tried-at-the-save.md) (superseded)
- [A trained hook passed the limit after the last try](trained-hook-passes-after-the-last-try.md) (superseded)
- [DeepSpeed's Ulysses lost the proof](ulysses-loses-the-proof.md) (superseded)
- [A watched hook crashed the script under vmap](watched-hook-crashes-under-vmap.md) (superseded)
- [A watched hook was judged by one call](watched-hook-is-judged-once.md) (superseded)
- [A factor of zero hid a hook](zero-factor-hides-a-hook.md) (superseded)
- [Plain `train` on BigBird is refused for own code](bigbird-is-refused-as-own-code.md)
- [A script that cleared its hooks trained another model, and was verified](cleared-hooks-train-another-model.md)
- [Hooks that are off for a pass go unseen](hooks-off-for-a-pass.md)

## Models, adapters and exports

- [A config that names its weights' file was not followed](config-names-its-weights.md)
- [A square Conv1D in a list was merged transposed](conv1d-in-a-list.md)
- [Converting PiSSA dropped a classifier's trained head](converted-pissa-drops-head.md)
- [BART's decoder was taught to copy](decoder-taught-to-copy.md)
- [An embedder's step could run another repository's code unasked](embedder-code-of-another-repository.md)
- [A site could run its admin's code unawares](embedder-code-runs-unasked.md)
- [The trained projection of an embedder was left behind](embedder-projection-lost.md)
- [An embedder's trained step got a proof, and curl lost it](embedder-step-verified.md)
- [An embedding that the output head also reads was accepted as a target](head-reads-embedding-target.md)
- [A Learner's save with shared and packed experts did not load](learner-save-with-experts-does-not-load.md)
- [A `--lora` export left half of an untied pair random](lora-export-lacks-untied-half.md)
- [A `--lora` export did not load on FP8 whose last blocks are cut short](lora-export-on-ragged-fp8.md)
- [MLX's factors for Falcon-H1 belonged to scaled weights](mlx-falcon-scaled-weights.md)
- [An MLX adapter for GPT-NeoX was refused as made for another model](mlx-gpt-neox-refused.md)
- [An embedding that norms its rows was accepted as a target](normed-embedding-merged-wrongly.md)
- [Square Conv1D layers of a model with its own code were merged transposed](own-code-merged-transposed.md)
- [A tied embedding was a target when the config did not mention the tie](own-code-tied-embedding.md)
- [`--quantize` refused a model with a linear layer among its extras](quantize-refuses-linear-extra.md)
- [A router's step ran another repository's code unasked](router-code-needs-no-consent.md)
- [The safetensors reader disagreed with the library](safetensors-reader-disagrees.md)
- [A tagger's usual tokenizer was refused](tagger-prefix-space-refused.md)
- [`--task` crashed on a head with a bare parameter](task-with-bare-parameter-crashes.md)
- [A text-only site was refused for extras that its class does not have](text-site-of-model-with-extras-refused.md)
- [A model with fused tensors could not be untied](untying-with-fused-tensors.md)
- [A served classifier does not truncate](served-classifier-does-not-truncate.md)
- [A site's `export --lora` could be 22% off](sites-adapter-has-the-grids-noise.md)
- [A few large rows take a site's adapter past the bound on its rounding](large-rows-pass-the-bound-on-rounding.md)

## Training records and chat templates

- [The loss mask was wrong at some endings](answer-endings-in-the-mask.md)
- [A half-appended line ended `train` and dropped its round](append-under-way-ended-train.md)
- [An array of letters was read as one conversation](array-of-letters-read-as-one-chat.md)
- [A file that was written through a buffer still stopped `train`](buffered-export-stops-train.md)
- [An edit of the last line passed for an append](edit-taken-for-an-append.md)
- [An edit of a chat's tools dropped no work](edited-tools-drop-no-work.md)
- [A table's empty columns had a conversation refused](empty-columns-refused.md)
- [`records` took ids for notes](ids-in-records.md)
- [A field of numbers or truth values was dropped silently](fields-without-text-dropped.md)
- [A text file that kept growing was never uploaded](growing-file-never-uploads.md)
- [After one edit, `train` left out the last record of every later batch](last-record-of-each-batch.md)
- [`train --hours` left out the last record on each later day](later-day-leaves-out-a-line.md)
- [A long prompt lost its beginning](long-prompt-dropped.md)
- [An upload that had lost its copies was sent again with removed records](lost-copies-resent-with-removed-records.md)
- [An answer that its own message marked as bad was learnt](mark-in-a-message-passed-over.md)
- [Steps on an answer were sent after it was marked](marked-answer-uploaded.md)
- [Marked answers were learnt](marks-passed-over.md)
- [The next day's file held back a lost upload](next-file-holds-back-an-upload.md)
- [A number as an answer was refused, or dropped](numeric-answers-refused.md)
- [JSON from a pipe was trained as raw text](piped-json-read-as-text.md)
- [Prose was dropped as a date](prose-taken-for-a-date.md)
- [A push's own retries uploaded a removed record](removed-record-sent-by-a-retry.md)
- [A removed record was still uploaded](removed-record-uploaded.md)
- [An upload was sent again after its records had been removed](resend-holds-removed-records.md)
- [`simulate` learnt the text "NaN" from a data frame's empty cells](simulate-learns-nan.md)
- [A staged upload counted although its records were removed while its pieces left](staged-push-is-not-guarded.md)
- [A table of record numbers and dated notes was trained](table-of-dated-notes.md)
- [A table whose notes came first was trained](table-with-its-notes-first.md)
- [A table without its suffix was trained with all its columns](table-without-its-suffix.md) (partly superseded)
- [Some tables with a header were trained, and some text was refused](tables-and-text-mistaken.md)
- [Part of a record's text was dropped without a word](text-dropped-silently.md)
- [Tags for reasoning that are no tokens spoilt the prompt and the score](think-as-ordinary-text.md)
- [A model was served with a prompt that training never showed](think-only-in-a-prompt.md)
- [Processes shared a pipe out at random](torchrun-splits-pipe.md)
- [An upload left although its records were removed while it waited in line](withdrawn-while-in-line.md)
- [A pull on overlayfs links a file that is mapped for writing](overlayfs-hides-a-writable-map.md)
- [`records` let unnamed cells through, and refused ordinary files](tables-read-by-their-names.md)
- [Tables that the reader by shape leaked, misread or refused](tables-of-other-shapes.md)

## Training with `train` or a `Learner`

- [A hook that came or went broke a checkpoint's recomputation](checkpoint-recomputed-another-way.md)
- [A killed trainer's log stopped a loop that always carries](a-log-stops-the-loop.md)
- [A kept DPOTrainer trained against a model that nobody had made](adapter-off-is-no-version.md)
- [With its adapter off, a Learner's model had the extras of its first load](adapter-off-shows-first-extras.md)
- [Under torchrun, an evaluation before the training left the adapter in bfloat16](baseline-evaluation-trains-in-bf16.md)
- [`save_strategy="best"` saved checkpoints that the round could not resume](best-checkpoint-before-the-version.md)
- [A loop's best state took back steps that had counted](best-state-loaded-ahead.md)
- [The callback gives all of a site's processes one seed](callback-gives-one-seed.md)
- [A round that began again refused its own checkpoint](checkpoint-saved-ahead.md)
- [With several processes, an evaluation before the training made every push fail](evaluation-first-averages-no-gradients.md) (partly superseded)
- [A node's fast clock made `train` miss rounds](fast-clock-makes-train-late.md)
- [A Flower client's metrics lost it a round](flower-metrics-refused.md)
- [A fresh Learner sent one adapter round after round](fresh-learner-repeats-adapter.md)
- [One evaluation in 16 bits spoiled all later rounds](full-eval-degrades-learner.md)
- [A Learner advised an option that it lacked](held-out-field-stops-a-learner.md)
- [`train --hours` miscounted its rounds](hours-miscount-rounds.md)
- [A kept DPOTrainer had a wrong reference once the rank had changed](kept-trainer-after-a-change-of-rank.md)
- [A Trainer that is kept over rounds takes one step and claims every example](kept-trainer-claims-all.md)
- [A kept Trainer averaged no gradients after it had cast the model](kept-trainer-stops-averaging.md)
- [A Learner refused a layer that was compiled by itself](learners-wrapped-layer-is-refused.md)
- [A merged adapter stayed in a bfloat16 base](merged-bf16-stays-in-base.md)
- [A site missed a deadline that was moved to within a poll](moved-deadline-waits-for-a-poll.md)
- [Under QLoRA with TRL, extras learnt nothing](qlora-trl-extras-learn-nothing.md)
- [Merging and unmerging ruined a quantized base](quantized-base-drifts.md)
- [A Learner's reference moved with the trained biases](reference-follows-trained-biases.md)
- [A precomputed reference made a slow site miss its rounds](reference-worked-out-twice.md)
- [A Learner that lowered its rank inside a round erased earlier rounds](reshaped-inside-round.md)
- [A restart claimed records that it had not trained on](restart-claims-skipped-records.md)
- [Inside a round, the model could not be pickled](round-model-not-pickled.md)
- [A Learner on RWKV began a round from wrong weights after an evaluation](rwkv-rescaled-under-learner.md)
- [A folder that every process saved did not load](saved-in-every-process.md)
- [One seed did not repeat a run with dropout](seed-misses-dropout.md)
- [A slip in the admin's settings stopped `train`](setting-stops-every-train.md)
- [SIGTERM just after an edit pushed a single step](sigterm-after-an-edit.md)
- [SIGTERM in an outage lost a finished round](sigterm-in-outage.md)
- [A state that `adjust` loaded took back counted steps](state-loaded-in-adjust.md)
- [A stop during the warm-up ended a site's program](stop-in-warm-up.md)
- [A version that came during the warm-up was taken for training](switch-in-warm-up.md)
- [A lower tolerance ended `train` at every site that was uploading](tolerance-change-ends-train.md)
- [`train` sat out a restored round](train-sits-out-restored-round.md)
- [After a restore, a running site never pushed again](train-waits-for-ever-after-restore.md)
- [A Trainer's checkpoint under a Learner did not load](trainer-checkpoint-does-not-load.md)
- [A Trainer that evaluates missed every deadline](trainer-evaluates-past-deadline.md)
- [TRL trained against an output layer without its tail](trl-ignores-tail-of-lm-head.md)
- [TRL's wrappers piled up until the stack overflowed](trl-wrappers-pile-up.md)
- [`train` succeeded for a site with no upload](until-succeeds-with-no-round.md)
- [A restart sent steps that the site had held back](withheld-steps-resumed.md)
- [A Learner said that an accepted push had failed](accepted-push-is-said-to-fail.md)
- [A compiled Learner failed at its ninth step](compiled-learner-fails-at-its-ninth-step.md)
- [A Learner sent another loss than its trainer's](learner-sends-an-untrained-loss.md)
- [A Learner sits out after `round clear-precedent`](learner-sits-out-after-clear-precedent.md)
- [One long text crashes a RoBERTa classifier](long-text-crashes-roberta.md)
- [`train` let PaliGemma see the tokens that it was to predict](paligemma-sees-its-answers.md)
- [A private BART classifier crashes under a deadline](private-bart-classifier-crashes.md)
- [`simulate` scrambled a head of over ten numbered classes](simulate-scrambles-numbered-classes.md)
- [A switch of versions ran under a script's autocast](switch-under-autocast.md)
- [A Learner on experts aborted in a pull](threads-free-one-gradient-twice.md)
- [No XLNet classifier can be trained or scored](xlnet-classifier-crashes.md)
- [A compiled model's loss is not sent if the loop names its parameters](compiled-loss-is-not-sent.md)

## Carried and late work

- [A carried adapter lacked the extras that its config named](carried-adapter-lacks-its-extras.md)
- [Work was carried twice after an erasure](carry-after-erasure.md)
- [A loop with `--carry` was stuck after a take-over](carry-stuck-after-move.md)
- [A carried extra took back the other sites' training](carry-undoes-extras.md)
- [A round that was ahead resumed the last round's checkpoint](checkpoint-resumed-ahead.md)
- [A killed Trainer stopped a loop that always carries](checkpoints-alone-stop-the-loop.md)
- [Whole checkpoints were called a save that was cut short](checkpoints-called-cut-short.md)
- [Late work claimed more examples than its site still had](claim-outlasts-a-smaller-data-set.md)
- [A killed save stopped a loop that always carries](cut-save-stops-the-loop.md)
- [A checkpoint with dropped late work counted when it was pushed by hand](dropped-work-pushed-by-hand.md) (superseded)
- [Dropped late work came back by a checkpoint](dropped-work-returns-by-a-checkpoint.md)
- [A model that was saved just after a drop still held the dropped work](dropped-work-saved-after-the-push.md)
- [Late work of the first round after a restore was dropped](late-work-after-restore.md)
- [Late work was claimed after the targets had changed](late-work-on-other-targets.md)
- [A Learner sent late work after its data had shrunk](late-work-outlasts-its-records.md)
- [Late work takes an upload past `max_update` (open)](late-work-passes-max-update.md) (superseded)
- [A recovery that lost nothing made sites drop their late work](lossless-recovery-drops-late-work.md)
- [Carried work gave a user's loop too much weight, or too little](own-loop-claims-wrong-weight.md)
- [A precomputed reference stayed when the version was switched in](precomputed-reference-outlasts-a-switch.md)
- [A reference that is made ahead mixes two models if biases are trained](reference-ahead-mixes-biases.md) (superseded)
- [A refusal after `push` and `break` is only printed (open)](refusal-after-break-is-only-printed.md) (superseded)
- [Scoring in 16 bits rounded the work that was then carried](scoring-rounds-carried-work.md)
- [A second carry at rank 0 was refused](second-carry-takes-the-wrong-proof.md)
- [`seconds_left` never ran out in a round that began ahead](seconds-left-endless-in-a-round-ahead.md)
- [`seconds_left` did not hear of a pause, an early close or a new deadline](seconds-left-hears-no-news.md)
- [A loop that goes by `seconds_left` is late under overlap if it scores slowly](seconds-left-loop-that-scores-is-late.md) (superseded)
- [A SIGTERM cut the upload of a round that had begun ahead](sigterm-cuts-the-last-upload.md)
- [`pull --carry` dropped the steps after a pushed checkpoint](steps-after-a-pushed-checkpoint.md)
- [`pull --carry` passed over a wrong folder, and the corrected pull waited out the round](wrong-folder-is-passed-over.md)
- [A paused site sends its work in hand after the resume](paused-site-keeps-its-work.md)
- [After a power cut or a full disk, verified work could not be carried](power-cut-stops-a-carry.md)

## Privacy and exposed updates

- [A site's later privacy hid the flag for its plain upload](absent-site-judged-by-its-last-upload.md)
- [The accountant ran between a charge and its push](accountant-runs-after-the-charge.md)
- [After a restore, a private site spent a second budget or sent no noise](budget-forgotten-after-restore.md)
- [Weight decay hid that one site alone had trained an expert](decay-counts-as-cover.md)
- [A discard forgot the merge that a site had fetched](fetched-merge-forgotten.md)
- [A flagged upload raised no alert](flag-gone-at-the-publish.md)
- [A fresh adapter hides the site that alone trains the top components](fresh-adapter-hides-top-ranks.md)
- [The head of a cut matrix gave the heaviest site's update away](head-gives-the-heaviest-site-away.md)
- [A site alone at the top ranks of some matrices was not flagged](lone-top-rank-in-a-matrix-unflagged.md)
- [An optimizer's momentum hid that one site alone had trained an expert](momentum-counts-as-cover.md)
- [Momentum was cover under DeepSpeed, and under a script's own optimizer](momentum-under-other-optimizers.md)
- [A proof took noise for momentum, and showed which matrices the records had reached](noise-taken-for-momentum.md)
- [Faint noise passed for none, and the proof named the matrices that no record had reached](faint-noise-named-matrices.md)
- [L-BFGS moved a matrix that had no `grad`, and that counted as training](lbfgs-moves-a-matrix-without-grad.md)
- [A budget for new records erased the cluster's count of the first](new-budget-erases-the-charge.md)
- [Noise between steps left a pattern of decay](noise-between-steps.md)
- [Private training could not draw noise for a large extra](noise-for-a-large-extra.md)
- [Noise from an optimizer's hook was undone](noise-from-a-hook-undone.md)
- [Notices of exposure outgrew the ledger](notices-outgrow-the-ledger.md)
- [A truly old privacy budget was advised to take a new id](old-budget-advised-a-new-id.md)
- [Each copy of a budget from before 0.6.0 counted as another budget](old-budget-copies-got-new-ids.md)
- [An old copy of a budget gave rounds back](old-budget-gives-a-round-back.md)
- [A push with curl was merged although the settings named an epsilon](plain-form-after-epsilon-is-set.md)
- [An update without noise was sent although the settings named an epsilon](plain-push-after-epsilon-is-set.md)
- [A plain `train` is not stopped after a private upload that was refused](plain-train-after-a-charge.md)
- [`train` pushed without noise after the admin had set an epsilon](plain-train-after-epsilon-is-set.md)
- [Plain `train` needed a home that it could enter](plain-train-needed-a-home.md)
- [Planning one copy of a budget lowered the machine's count](planning-lowers-the-count.md)
- [A private `Learner` sent its losses](private-learner-sends-losses.md)
- [A private round was charged after it had closed](private-round-charged-after-close.md)
- [A private site over its cap burnt its budget](private-site-over-cap.md)
- [A round that changed its shape did not see Opacus](reshaped-opacus-round-sends-loss.md)
- [Rounded weight decay beside a frozen A counted as cover](rounded-decay-with-frozen-a.md)
- [A woken `train` spent its budget a second time](running-train-spends-stale-budget.md)
- [A sealed upload was sent again without the seal](sealed-upload-resent-unsealed.md)
- [A repeated round is not flagged once the rollback before its twin has expired](twin-behind-an-expired-rollback.md)
- [A private site's count of records left it before any charge](uncharged-count-leaves.md)
- [A budget that could not be looked at counted as none](unreadable-budget-counts-as-none.md)
- [A folder that was `behind` never told a restored cluster of its withdrawal](behind-folder-never-tells-of-withdrawal.md)
- [A model card showed one site's figures](card-shows-one-sites-figures.md)
- [A version that gave one site's update away was published with only a flag](exposed-version-is-published.md)
- [The kit's step installed the old records after a refused export](kit-installs-old-records.md)
- [A slow upload with a large part shut out other uploads, and backups](large-parts-held-memory-at-a-sites-pace.md)
- [An old folder withdrew the upload of a site that was enrolled anew](old-folder-withdraws-new-upload.md)
- [One record changed how 400 others were read](one-record-changed-the-others.md)
- [A patient who opted out still counted in the open round](opt-out-misses-the-waiting-upload.md)
- [A private round was charged although a withdrawal had made it void](private-round-charged-after-withdrawal.md)
- [An opt-out was missed if another record read alike](removed-record-has-a-twin.md)
- [A push that was tried again passed the setting epsilon](retried-push-passes-epsilon.md)
- [A round that had come back kept a withdrawn upload for a fetch that never happened](returned-round-keeps-withdrawn-upload.md)
- [A second withdrawal was confirmed and not recorded](second-withdrawal-taken-for-a-repeat.md)
- [An undone take-over forgot that a site trains privately](undone-take-over-forgets-private-rounds.md)
- [A withdrawal in an outage was lost if the site had been taken over](withdrawal-in-outage-lost-at-take-over.md)
- [One withdrawal stopped a federation of three until a discard](withdrawal-stops-a-federation-of-three.md)
- [The very adapter that was withdrawn counted in the next round](withdrawn-adapter-counts-in-next-round.md)
- [A withdrawn upload was published, and the approver was not told](withdrawn-upload-approved-unawares.md)
- [Work on a version that a restore had lost outlived a withdrawal](work-on-lost-version-outlives-withdrawal.md)
- [A site fetched a version that was held for an exposure](earlier-request-shows-exposed-version.md)
- [A round that an heir repeated without one site was published](heir-repeats-round-without-one-site.md)
- [A repeated round in which one site sent no change was not held](idle-site-hides-a-repeated-round.md)
- [Late work from after a withdrawal was not carried](later-work-dropped-for-withdrawn-upload.md)
- [A private site paid its whole budget for a round that its withdrawal barred](private-site-pays-for-barred-rounds.md)
- [A resumed checkpoint counted after a withdrawal](resumed-checkpoint-outlives-withdrawal.md)
- [A second opt-out was missed while the replacing upload was on its way](second-opt-out-misses-the-replacement.md)
- [A confirmed withdrawal is in only one node's note](withdrawal-is-in-one-note.md)

## Scores and the best version

- [A request for scores split a site's processes, and a take-over ended it](answering-requests.md)
- [Sites from kits scored nothing, and other stumbles of a walk from CSV to a served model](walk-from-kits.md)
- [The best version was deleted while scores came in](best-deleted-during-scoring.md)
- [The best version was deleted for one that was later passed over](best-deleted-while-few-score.md)
- [The best fell back to a long beaten version](best-fell-back-without-a-score.md)
- [The best version hid a newer one that nobody had scored](best-hides-unscored-version.md)
- [`export --version best` passed over the last scores](best-lags-the-scores.md)
- [A node that was cut off kept the wrong best version](cut-off-ranker.md)
- [`exact_match` asked in a form that training never showed](exact-match-asks-in-another-form.md)
- [`exact_match` gave 0 to a perfect model](exact-match-frames.md)
- [`evaluate --follow` ended on a score whose connection was cut](follow-ends-on-a-cut-score.md)
- [`evaluate --follow` left out a last line for good](follow-leaves-out-a-last-line.md)
- [`evaluate --follow` never sent a score that a restore lost](follow-skips-scores-that-a-restore-lost.md)
- [`evaluate --follow` skipped versions of the next model](follow-skips-versions-of-next-model.md)
- [`evaluate --follow` skipped versions](follow-skips-versions.md)
- [`evaluate --follow` asked without a pause while an upload was missed](follow-spins-while-upload-is-missed.md)
- [An unanswered score replaced its correction by its clock](late-score-wins-by-its-clock.md)
- [A Learner and `evaluate` filed two kinds of loss under one name](learner-and-evaluate-file-two-losses.md)
- [A bar that kept moving put off the programme's end for ever](moving-bar-puts-off-the-end.md)
- [The version that `status` had named as the best was deleted](named-best-is-deleted.md)
- [A plateau never ended a programme that was seldom scored](no-plateau-when-seldom-scored.md)
- [`exact_match` depended on the batch for RWKV and BART](padding-changes-answers.md)
- [A programme ended before its best version was scored again](plateau-before-best-is-rescored.md)
- [A plateau ended a programme that was improving](plateau-on-partial-scores.md)
- [Two scores of a site that raced at two nodes were ordered by clocks](racing-scores-ordered-by-clocks.md)
- [The report called improving sites worse](report-calls-sites-worse.md)
- [A withdrawn merge's score counted for the published one](score-of-withdrawn-merge.md)
- [A score counted after its token had ended, even as a namesake's](score-outlives-its-token.md)
- [A score through a node of 0.7.0 lost to an earlier one](score-without-a-turn-loses.md)
- [An earlier score replaced a later one](scores-ordered-by-clocks.md)
- [A withdrawn score replaced its correction after all](scores-with-one-turn.md) (partly superseded)
- [`status` and a site's `pull --version best` passed over the last scores](status-lags-the-scores.md)
- [The best version could expire before it was ranked](unranked-versions-expire.md)
- [`evaluate --export` misread an FP8 base with ragged blocks](evaluate-misreads-an-fp8-base.md)
- [Late scores killed a node](late-scores-overrun-memory.md)
- [Padding changed a classifier's score](padding-changes-a-score.md)
- [`evaluate --export --quantize` crashes on a classifier's adapter](quantized-evaluate-crashes-on-a-head.md)
- [A request for scores quantizes a classifier's head](request-quantizes-a-classifiers-head.md)
- [A held-out loss had a router's penalty in it](score-has-the-routers-penalty.md)
- [Scores that waited kept each other waiting](scores-keep-each-other-waiting.md)
- [The best version was one that a rollback had undone](undone-version-is-the-best.md)

## The dashboard

- [The page called a whole model deleted](dashboard-calls-model-deleted.md)
- [Cancel seemed to stop a change that then happened](dashboard-cancel-after-sending.md)
- [The dialog of a close missed a site that was flagged meanwhile](dashboard-close-misses-flag.md)
- [A banner blamed the wrong site](dashboard-collapses-spaces.md)
- [Another model took a deleted one's place](dashboard-deleted-model.md)
- [The dashboard said that nothing was changed, after a try that had landed](dashboard-denies-first-try.md)
- [The dashboard said "Nothing was changed" of a close that had landed](dashboard-denies-its-close.md)
- [A discard could not get through while uploads poured in](dashboard-discard-in-a-rush.md)
- [A double tap confirmed an exclusion](dashboard-double-tap.md)
- [The dialog of an exclusion promised a version that did not come](dashboard-exclusion-promises-a-version.md)
- [The dashboard kept an erased site's scores, and hid a failed report](dashboard-failed-score-report.md)
- [The page hid what `status` says](dashboard-hides-what-status-says.md)
- [An erased site stayed on an open page](dashboard-keeps-erased-site.md)
- [Plots drew a line across rounds that were never measured](dashboard-line-across-gap.md)
- [Refreshes took the focus and the selection](dashboard-loses-focus.md)
- [One model's metric stuck to the next](dashboard-metric-of-another-model.md)
- [A site's page misled it](dashboard-misleads-a-site.md)
- [Next skipped sites](dashboard-next-skips-sites.md)
- [A round whose uploads were all excluded had no Discard button](dashboard-no-discard-button.md)
- [The dashboard named the best version without the doubts of `status`](dashboard-overstates-the-best.md)
- [Lists left things out without a word](dashboard-refusals-and-revoked.md)
- [The card on rounding called a rounded version exact](dashboard-rounding-card.md)
- [The plot of sites dropped some in silence](dashboard-scatter-drops-sites.md)
- [The search missed some letters](dashboard-search-letters.md)
- [A search overrode the order that the arrow showed](dashboard-search-overrides-sort.md)
- [One model's lost data kept the admin from signing in](dashboard-sign-in-with-lost-layout.md)
- [A site's page looked well with no quorum](dashboard-site-without-quorum.md)
- [Five small faults of the page](dashboard-small-faults.md)
- [Two names looked the same](dashboard-spaces-in-names.md)
- [A site was told that a round with no uploads waited for the admin](dashboard-too-few-uploads.md)
- [The table gave sites the wrong states](dashboard-wrong-states-of-sites.md)
- [The overview named an older version as the newest](overview-names-older-version.md)
- [Under a scoring crowd the dashboard named no best version, and called its node silent](ranking-outlasts-the-dashboard.md) (superseded)
- [Ten things that the dashboard gets wrong or leaves out](dashboard-tells-wrong.md)

## Tokens and take-overs

- [A restore revived a token whose end an accepted ledger had lost](accepted-ledger-lost-ended-tokens.md) (superseded)
- [A backup let its reader renew an expired token](backup-renews-expired-token.md)
- [A changed lifetime of tokens was ignored](changed-lifetime-ignored.md)
- [Open: a restore ends a valid token for a mark at a deleted heir](deleted-heirs-mark-ends-a-valid-token.md) (superseded)
- [A raised cap is lost if too old a snapshot is restored first](deletion-records-a-restored-cap.md) (superseded)
- [A restore on a second cluster ended a valid token](deletions-counted-anew.md) (superseded)
- [A snapshot with a gap revived revoked tokens](gap-revives-a-revoked-token.md)
- [After a recovery, a restore misjudged the revocations of the history that was given up](given-up-deletion-and-tokens.md) (superseded)
- [Going back to a backup revived a token that had ended at a deleted heir](going-back-revives-a-token-ended-at-a-deleted-heir.md) (superseded)
- [A repeated import called working tokens dead](import-calls-moved-tokens-dead.md)
- [A repeated `site import` kept a dead token in its file](import-keeps-dead-token.md)
- [`site import` revived a revoked token](import-revives-revoked-token.md)
- [A repeated enrolment got no token, though it had landed](landed-enrolment-is-called-stale.md)
- [A node that accepted the ledger late revoked new tokens](late-node-revokes.md)
- [A late take-over undid its undoing, or took a later model's sites](late-takeover.md)
- [A token expired in the middle of a long pull](long-pull-lets-token-expire.md)
- [A `metrics` token could not replace itself](metrics-role-cannot-rotate.md)
- [A site that was taken over gave up before the restore](moved-site-gives-up-before-the-restore.md)
- [A take-over was followed by the site's name](moves-followed-by-name.md) (superseded)
- [A replaced admin token worked again on added nodes](old-admin-token.md)
- [One wrong clock expired or revived tokens](one-clock-dates-tokens.md)
- [An admin's rotation of its own token could not be repeated](own-rotation-not-repeatable.md)
- [A refusal of the ledger named sites to anyone](ready-names-sites-without-token.md)
- [A recovery ended a token for a namesake's revocation at another model](recovery-ends-a-namesakes-token.md) (superseded)
- [A refused take-over happened later](refused-take-over-happens-later.md)
- [A repeat during `cluster rotate` did not get its token](repeat-in-a-rotation-gets-another-token.md)
- [A restore capped a site below what it had ever had](restore-caps-a-site-below-both-states.md) (superseded)
- [A restore dropped a site's later cap or epsilon that was set elsewhere](restore-drops-a-sites-limits.md) (superseded)
- [A restore ended a token that nobody had revoked](restore-ends-a-namesakes-token.md) (superseded)
- [Open: a restore ends the token of a site at the model that took it over](restore-ends-a-token-at-the-heir.md) (superseded)
- [Open: a restore forgets the take-over of a site whose token was rotated](restore-forgets-the-move-of-a-rotated-site.md) (superseded)
- [A restore gave a site its namesake's cap](restore-gives-a-namesakes-cap.md) (superseded)
- [A restore ended tokens by marks that were older than its snapshot](restore-heeds-marks-older-than-its-snapshot.md) (superseded)
- [A restore misread the log around a take-over, in both directions](restore-misreads-a-take-over.md) (superseded)
- [A restore overlooked ended tokens that a later log showed](restore-overlooks-ended-tokens-in-the-log.md) (superseded)
- [A restore in place revived an expired token without a lock](restore-revives-an-expired-token.md) (superseded)
- [A second restore let a revoked site back in](restore-revives-revoked-site.md)
- [A token that 0.5.0 had revoked worked again after a restore](restore-revives-token-after-upgrade.md)
- [A restore revived tokens that were ended after the backup](restore-revives-tokens.md)
- [A restore took a live model's sites](restore-takes-live-tokens.md)
- [Partly open: a restore turns a revocation into a move](restore-turns-a-revocation-into-a-move.md) (superseded)
- [A returning node ended the token that had replaced a lost one](returning-node-ends-a-newer-token.md) (superseded)
- [A revocation was lost by a second restore, or by the undo of a recovery](revocation-lost-by-a-second-restore.md) (superseded)
- [A revoked site's download went on behind nginx](revoked-download-behind-nginx.md) (superseded)
- [A download outlived its token](revoked-download-goes-on.md)
- [A revoked token came back with a deleted model on a rebuilt cluster](revoked-token-returns-on-a-new-cluster.md) (superseded)
- [A revocation missed the token of a deleted model that had taken the site over](revoked-while-heir-is-deleted.md) (superseded)
- [A rotation that stopped halfway could not be repeated](rotate-half-done.md)
- [A repeated rotation was refused because of its own first attempt](rotation-refused-by-itself.md)
- [A second copy of the ledger revived a revoked site's token](second-copy-revives-token.md) (superseded)
- [A snapshot kept no ended tokens of a model that it lacked](snapshot-lacks-marks-of-absent-models.md)
- [Two clocks that disagreed renewed no token](split-clocks-renew-no-token.md)
- [A revoked token went on downloading beside a stalled member](stalled-member-keeps-token.md)
- [A revoked token worked at another model, or after a recovery](token-ended-for-one-model.md)
- [A token came back that had been ended after its model's deletion](token-of-a-deleted-heir-returns.md) (superseded)
- [Undoing a recovery to a snapshot expired active tokens](undone-recovery-expires-tokens.md)
- [After a wrong copy of the ledger, the right one revoked a site that had been let back in](wrong-copy-revokes-a-later-token.md) (superseded)
- [`site set` and `site cap` confirmed limits for a site that had been taken over](limits-for-moved-site-are-void.md)
- [A new token at a model that the site had left forgot its withdrawal](new-token-at-left-model-forgets-withdrawal.md)
- [`pull --version` never follows a take-over](scoring-pull-misses-a-take-over.md)
- [After a take-over, a site's leaving published a round of two](take-over-lowers-default-minimum.md)

## Erasing a site

- [A prune refused the list that an erasure gave](cut-backup-blocks-a-drop.md)
- [A node that was cut off served an erased site's receipt](cut-off-node-serves-an-erased-receipt.md)
- [The status of an ended programme hid the wait for an erased site](ended-programme-hides-a-wait.md) (superseded)
- [An erasure during a restore ended no token](erased-during-a-restore.md)
- [An erased site's name stayed in the files of rounds that were given up](erased-name-in-rounds-given-up.md)
- [An erased site came back with its model on a rebuilt cluster](erased-site-returns-on-a-new-cluster.md) (superseded)
- [After going back one round, an erased site's upload was merged](erased-upload-counts-after-going-back.md) (partly superseded)
- [A restore let in a site that was erased while its model was deleted](erased-while-deleted.md) (superseded)
- [A recovery lost a version to an erasure that came after a restore](erasure-after-a-restore-breaks-a-recovery.md)
- [An erasure took flags of exposure away](erasure-hides-exposure.md)
- [After an erasure, a recovery did not name the changes that it gave up](erasure-hides-what-recovery-gives-up.md)
- [An erasure left the site's refused upload](erasure-leaves-refused-upload.md)
- [An erasure left the pieces of a cut upload](erasure-leaves-staged-pieces.md)
- [An erasure missed a site that was newer than the snapshot](erasure-misses-a-site-newer-than-the-snapshot.md)
- [`erase --backup` gave no id for a backup that had yet to copy](erasure-misses-a-starting-backup.md)
- [After a restore, an erasure did not name all snapshots](erasure-misses-snapshots-after-a-restore.md)
- [An erasure could not be repeated, and missed snapshots](erasure-needs-an-enrolment.md)
- [A snapshot with a gap had an erased site again](gap-keeps-an-erased-site.md)
- [Going back to before an erased site's upload gave its update away](going-back-before-an-erased-upload.md) (superseded)
- [A recovery dropped an upload whose erasure had been undone](going-back-drops-upload-after-undone-erasure.md)
- [Going back gave away the update of a site that was erased later](going-back-gives-away-an-erased-update.md) (superseded)
- [Going back to a backup revived a site that was erased after its model's deletion](going-back-revives-a-site-erased-after-deletion.md) (superseded)
- [A late enrolment brought an erased name back](late-enrolment-undoes-erasure.md)
- [A late erasure destroyed a site that was enrolled later](late-erasure-destroys-a-later-site.md)
- [A lost file of history barred every erasure](lost-history-stops-erase.md)
- [Open: a new upload ends the wait for an erased site, even if it is then set aside](new-upload-ends-the-wait-for-good.md) (superseded)
- [An erased site's name stayed in the nodes' own logs](nodes-log-names-sites.md)
- [The restore of a deleted model put another model's erased site back into the log](old-restore-logs-an-erased-name.md)
- [Late lines from the restore of a 0.7.0 client put an erased name back into the log](older-restore-brings-a-name-back.md)
- [A recovery listed an erased upload again](recovery-lists-erased-upload-again.md)
- [A refused erasure stored the site's name](refused-erasure-stores-the-name.md)
- [The exclusion of an erased site cannot be repeated once it has a new token](repeated-exclusion-after-a-rotation.md) (superseded)
- [The exclusion of an erased site was refused when it was repeated](repeated-exclusion-of-an-erased-site.md) (superseded)
- [A restore told the admin to erase an erased site's namesake](restore-calls-a-namesake-erased.md)
- [A new token ended the wait for an erased site](rotation-ends-the-wait-for-an-erased-site.md) (superseded)
- [A score in flight outlived its site's erasure](score-outlives-erasure.md)
- [A recovery missed the second erasure of a name](second-erasure-of-a-name-is-missed.md)
- [An erasure took a setting's value for a site](setting-taken-for-a-site.md)
- [A site's name passed for a model's, and hid another site's erasure](site-name-reads-like-a-model.md)
- [The draft of a killed backup's snapshot kept an erased site for good](snapshots-draft-stays.md)
- [A node that came back wrote an erased name into the log](waiting-line-names-an-erased-site.md)
- [An erased site's address stayed in the log](erased-sites-address-stays-in-log.md)
- [Many erasures in one round overflow its key](many-erasures-overflow-the-round.md)
- [An erased site's namesake cannot resume an upload in its first round](namesake-cannot-resume.md)

## The admin log

- [A cut log passed for a whole one behind nginx](cut-stream-under-http-1-0.md)
- [A collector skipped lines of a log that had become shorter](follower-past-the-end.md)
- [A forged line before the kept head passed the check](forged-line-before-head.md)
- [A log with a forged `restore_log` line passed its check](forged-restore-passes.md)
- [Two forgeries of the log's order passed its check](head-does-not-fix-the-order.md)
- [A log that two restores had mended failed its head](mended-log-fails-its-head.md)
- [The restore of an old snapshot gave up lines of the log that a later one had](old-restore-gives-up-later-lines.md)
- [A log in another order was verified](reordered-log-verifies.md)
- [A node's restart lost the log's count of refused calls](restart-loses-a-count.md)
- [A restore wrote lines of the log twice](restore-doubles-log-lines.md)
- [A restore did not bring lost lines of the log back](restore-never-mends-log.md)
- [A restore pushed the newest lines out of the admin log](restore-pushes-out-the-log.md)
- [A restored log lacked lines, or had too many](restored-log-differs.md)
- [After a second restore, the check doubted the whole log](second-restore-doubts-the-whole-log.md)

## Backups and restores

- [A backup let go of the last copy of a pinned version](backup-drops-pinned-version.md)
- [A backup deleted an upload that no version had](backup-drops-upload-never-merged.md)
- [A snapshot that was taken during scoring could not be restored](backup-during-scoring.md)
- [A backup overwrote an earlier release's folder once a ledger had resumed another history](backup-erases-an-earlier-releases-history.md) (superseded)
- [A backup overwrites the folder of another history](backup-erases-another-history.md) (superseded)
- [After a restore in place, the next backup erased newer changes](backup-overwritten-after-restore-in-place.md) (superseded)
- [Every backup was refused once a deleted model was back](backup-refused-after-model-comes-back.md) (superseded)
- [A backup refuses its folder for good after restores with `--model`](backup-refused-after-restores-by-model.md) (superseded)
- [A backup was refused after an accepted ledger, a restore and a second accepted ledger](backup-refused-after-two-acceptances.md) (superseded)
- [A backup was refused for the pin of a version that its folder never had](backup-refused-for-a-later-pin.md) (superseded)
- [A backup was refused for a cap or a pin that only its folder lacked](backup-refused-for-a-setting-it-had-lost.md) (superseded)
- [A backup succeeded with a file that could not be restored](backup-reuses-damaged-file.md)
- [A backup saved nothing if a blob became unreadable as it ran](backup-saves-nothing-when-holders-just-died.md)
- [One unreadable file stopped every later backup](backup-stops-at-unreadable-file.md)
- [A backup could not be read by the Python that made it](backup-unreadable-on-older-python.md)
- [`restore --check` called a whole backup damaged](check-fails-beside-a-backup.md)
- [Clocks ordered the last snapshot, and a node's runs](clocks-order-snapshots-and-runs.md)
- [A cut backup kept every later run from starting](cut-backup-fills-its-disk-for-good.md)
- [A `snapshot prune --drop` that was cut could not be repeated](cut-drop-not-repeatable.md)
- [A `backup --forget` that was cut could not be repeated on a new cluster](cut-forget-not-repeatable.md)
- [A model that waited for its restore raised no alert](cut-restore-raises-no-alert.md)
- [A link to S3 that kept cutting passed for damage](cutting-link-taken-for-damage.md)
- [A damaged label ended an encrypted backup](damaged-label.md)
- [A deletion after a restore by 0.7.0 made rival histories](deletion-after-old-restore.md)
- [An old cluster's snapshot outranked a model that lived on](deletion-outranks-live-model.md)
- [A backup that had lost every snapshot raised no alarm](emptied-backup-raises-no-alarm.md)
- [`--forget` wrote back snapshots that a prune had deleted](forget-revives-snapshots.md)
- [A plain restore passed over an old snapshot with an upload that the cluster had lost](fork-in-an-old-snapshots-round.md)
- [Going back to a backup dropped later safeguards](going-back-drops-later-safeguards.md)
- [A killed `--forget` brought back a snapshot that a prune had dropped](killed-forget-leaves-a-snapshot.md)
- [A late delete took a blob from a later backup](late-delete-in-s3.md)
- [A late note of a backup replaced that of a later snapshot](late-note-replaces-later-snapshot.md)
- [A restore's late request gave up a file of the log, or brought a name back](late-restore-gives-up-a-file-of-the-log.md)
- [A paused node finished a restore that was not whole](paused-node-finishes-partial-restore.md)
- [A paused node published a restore that had no facts](paused-node-publishes-empty-restore.md)
- [A prune deleted the last snapshot that had some records](prune-counts-gaps-as-whole.md)
- [A prune dropped the only copy of a log](prune-drops-the-only-log.md)
- [A prune failed on a full disk, and two keys shared a place](prune-on-full-disk.md)
- [A prune could not free a disk without a free block](prune-without-a-free-block.md)
- [The repeat of an earlier release's restore advised deleting the model](repeated-restore-of-an-earlier-release.md)
- [A restore's advice contradicted the round's](restore-advises-against-itself.md)
- [A restore dropped a later epsilon, hold or cap](restore-drops-later-safeguards.md)
- [A restore lifted a later seal in silence](restore-lifts-a-seal.md)
- [A restore that was resumed after an upgrade counted uploads twice](restore-resumed-after-upgrade-counts-twice.md)
- [A second restore dropped an upload, and its site was not told](restore-swaps-an-upload.md)
- [A restore took settings from an abandoned history](restore-takes-settings-of-an-abandoned-history.md)
- [Resuming a read from S3 needed an ETag and a store that heeds Range](resumed-read-needs-a-tag.md)
- [Some S3 stores kept boto3's framing as data](s3-chunks-as-data.md)
- [A partial snapshot left a model out, or kept a sealed upload](salvage-takes-wrong-state.md)
- [A seal or an erasure during a backup failed it](seal-during-a-backup-fails-it.md)
- [A backup's storage was put back unnoticed](storage-put-back.md)
- [Enrolling a revoked site again after a restore lifted its `epsilon` and cap](enrolling-revoked-site-lifts-its-limits.md)
- [Files of later rounds outlast a restore, and stop the rounds](later-rounds-files-outlast-a-restore.md)
- [A new cluster restored a storage that was put back, without a word](new-cluster-restores-a-storage-that-was-put-back.md)
- [After a restore, a paused site gave up its confirmed upload for good](paused-site-gives-up-confirmed-upload.md)
- [A restore brought news of a withdrawal, and left the upload in a running model's round](restore-leaves-withdrawn-upload-at-running-model.md)
- [A restore passed over the old cluster's last snapshot if that had no models](restore-passes-over-snapshot-without-models.md)
- [A site that is ahead of a restored model waits unseen](site-ahead-of-a-restore-is-unseen.md)
- [Beside a stuck fold, a backup waits a minute for each lost file](stuck-fold-holds-up-a-backup.md)
- [Third copies crowd out a restore](third-copies-crowd-out-a-restore.md)

## Recovery and rollbacks of the ledger

- [A recovery that was given up displaces the live ledger](abandoned-recovery-displaces-live-ledger.md)
- [Resumed versions expired at once under the copy's policy](accept-ledger-deletes-kept-versions.md) (superseded)
- [The first node to accept a ledger decided its version](accept-ledger-order.md) (superseded)
- [A ledger from before a restore left its model with no version on any disk](accepted-ledger-from-a-history-given-up.md) (superseded)
- [An accepted ledger published by itself at once, which erased the true version](accepted-ledger-publishes-at-once.md) (superseded)
- [An accepted ledger was left rolling back to a version that had expired](accepted-ledger-rolls-back-to-an-expired-version.md) (superseded)
- [A node answered before it saved its witness](answer-before-witness.md)
- [A node that was down through a restore, and accepted first, brought the old history back](away-node-resumes-history-given-up.md) (superseded)
- [A cut `recover` was repeated from a lagging member's data](cut-recover-takes-lagging-data.md)
- [`recover` called a damaged SQLite file working](damaged-sqlite-called-working.md)
- [A deleted model stayed on the disks after a recovery](deleted-model-stays-under-left.md)
- [During an election, a working ledger was read from its damaged member](election-hides-a-sound-copy.md)
- [A node whose folder was emptied could be slow to save its witness again](emptied-node-lacks-its-witness.md)
- [An emptied node made a rolled-back ledger into a rival history](emptied-node-makes-a-rival-history.md)
- [After a cut `recover`, empty nodes served as a new cluster](empty-nodes-serve-new-cluster.md)
- [Expired uploads count as lost after `--accept-ledger`](expired-uploads-lost-after-acceptance.md) (superseded)
- [An accepted ledger did not resume its model, if it was the nodes' second](first-start-strands-model.md) (superseded)
- [A node that stopped cleanly left its last writes out of its note](last-note-lacks-a-receipt.md)
- [A late `--accept-ledger` undid rounds that had run since the recovery](late-node-undoes-rounds.md) (superseded)
- [A candidate's mark outlasted a model's deletion](mark-outlasts-a-deletion.md)
- [A port for etcd's metrics hid candidates from `recover`](metrics-port-hides-candidates.md)
- [For one version after an acceptance, a node's note stayed behind the ledger](note-stays-behind-a-new-version.md) (superseded)
- [An old node's note undid a restore](old-host-undoes-restore.md)
- [A witness of 0.6.0 missed a rollback that 0.6.0 itself would have seen](old-witness-mark-ignored.md)
- [One member's bad disk failed a recovery](one-founder-fails-the-recovery.md)
- [A note of a round's opening that could not be saved was not tried again](opening-not-noted-again.md)
- [`recover` on a slow clock closed the open round](operators-clock-closes-round.md)
- [A prune left the files of rounds that were given up](prune-leaves-rounds-given-up.md)
- [A prune left the uploads on a node that the recovery had missed](prune-spares-a-missed-nodes-blobs.md)
- [`recover` ended at a stall of the new ledger](recover-ends-at-a-stall.md)
- [`recover --config` ended the node beside it](recover-ends-its-own-node.md)
- [A member that had the whole log and no vote could not be recovered](recover-from-learner.md)
- [The advised recovery from a replaced member could not work](recover-from-removed-member.md)
- [A member stayed for good in the ledger of an earlier `--recover`](recover-repeated.md)
- [A recovery called expired files lost](recovery-calls-expired-files-lost.md)
- [With `--best`, a recovery still called expired versions lost](recovery-keeps-expired-contenders.md)
- [A recovery to before a deletion and a restore lost scores, and did not say so](recovery-past-a-restore-loses-scores.md)
- [`--recover` never checked that it had kept the last write](recovery-unchecked.md)
- [A recovered ledger gave way to the one that it had replaced](recovery-undone-by-returning-hosts.md)
- [A recovery dropped a version that a silent node still had](recovery-unlists-a-silent-nodes-version.md)
- [A repeat of `recover --from` dropped the rounds since the first run](repeated-recover-drops-rounds.md)
- [A returning node went on with a ledger that the others refused](returning-node-forks-rolled-back-ledger.md)
- [A returning node kept silent about an upload that only it knew](returning-node-keeps-silent.md)
- [A log from before a recovery was ranked as the newest](rolled-back-past-recovery.md)
- [Accepting the wrong copy erased the nodes' notes](second-accept-forgets.md) (superseded)
- [Accepting a wrong copy of the ledger and then the right one stranded the model](second-copy-is-not-resumed.md) (superseded)
- [A second recovery from a snapshot was refused, or left a rival for good](second-recovery.md)
- [A site uploaded to a ledger that it had seen replaced](site-uploads-to-a-replaced-ledger.md)
- [Sites gave up between a recovery from a snapshot and its restore](sites-give-up-before-the-restore.md)
- [A slow clock hid what a recovery gave up](slow-clock-hides-a-loss.md)
- [`recover` counted uploads that a snapshot lacks](snapshot-passes-for-having-its-uploads.md)
- [Returning hosts undo a recovery from a snapshot](snapshot-recovery-is-undone.md)
- [Nodes did not notice a SQLite ledger that was put back under them](sqlite-put-back-while-running.md)
- [A node with an older note unlisted the newest versions while another resumed them](stale-note-unlists-newest-versions.md) (superseded)
- [Nodes that had missed the lost writes served a rolled-back ledger](unaware-nodes-serve-rolled-back-ledger.md)
- [A read error on `witness.json` stopped a node without naming the file](unreadable-witness-stops-a-start.md)
- [A site's old word stopped the cluster once its signer was gone](withdrawn-word-stops-the-cluster.md)
- [Some wrong copies of the ledger erased the newest versions before the right one could be tried](wrong-copy-erases-versions.md) (superseded)
- [Two recoveries brought back a site's laxer epsilon and cap](wrong-recovery-brings-back-an-exemption.md) (superseded)
- [A recovery from too old a copy made the next one drop the seal](wrong-recovery-drops-safeguards.md)
- [Three confirmations that a rollback of the ledger still undoes](receipts-and-tokens-without-a-second-witness.md)
- [A new name at the old address made `recover` misjudge a working ledger](new-name-at-the-old-address.md)
- [A node read a large ledger again without end](node-rereads-large-ledger.md)
- [`recover --lost` took paused members for lost](paused-members-passed-as-lost.md)
- [A confirmed upload was in no copy that `recover` could use](receipt-in-no-copy-of-the-ledger.md)
- [A recovery could take a wrong volume of scores without a word](recovery-takes-a-volume-that-moved-up.md)
- [Two nodes of three went on without an upload or a revocation that the third had confirmed](two-nodes-serve-ledger-without-a-receipt.md)
- [A recovery counted a replaced host, and left two ledgers](recovery-counted-a-replaced-host.md)

## The ledger's members

- [A running member with a long log passed for silent](busy-member-passes-for-silent.md)
- [A newcomer copied the leader's flipped bit, and the two outvoted the sound member](damaged-leader-spreads.md)
- [An old host's empty disk hid two moves from a member that was rolled back](empty-old-host-hides-moves.md) (superseded)
- [A present member gave up its data to a ledger from before a move](member-joins-an-old-ledger.md)
- [A recovery left a ledger serving on a silent member and a standby](recovery-overlooks-a-standby.md)
- [A standby that had stepped in could not be replaced](seated-standby-not-replaced.md) (superseded)
- [Three members of five waited for one that had no vote](emptied-voter-taken-for-the-silent-one.md)
- [Failed rejoins pushed a member's real data out of `set-aside/`](failed-rejoins-delete-data.md)
- [The first member to be upgraded from 0.6.0 could not rejoin](first-upgraded-member-cannot-rejoin.md)
- [Five members passed over a newer log that was there and answered](five-members-one-absent.md)
- [One flipped bit in a ledger member gave wrong weights](flipped-bit-in-member.md)
- [Two members from before a change of voters forked the ledger](forgotten-change-of-voters.md)
- [A rolled-back member could vote twice in one term](forgotten-vote.md)
- [Two sound members gave their ledger up for a rolled-back founder's](founder-rolled-back.md)
- [A member with a full disk removed itself](full-member-gives-up-its-vote.md)
- [Two of three voters counted themselves as two of five](growth-then-restart.md)
- [A node kept a view with half of a transaction](half-applied-view.md)
- [Members of two releases took each other for silent](half-upgraded-members-wait.md)
- [A leader that nobody could call stopped all rounds](leader-cut-one-way-stops-rounds.md)
- [A call to the ledger that ran out of time could lose its cause](ledger-error-loses-its-cause.md)
- [The members' code differed from etcd on two points of its log](log-writes-differ-from-etcd.md)
- [A member that skipped every write passed its own check](member-stops-applying.md)
- [A damaged member kept two sound ones from electing](newest-member-cannot-start.md)
- [A sole member that returned with its old disk forked the ledger](old-disk-forks-a-moved-ledger.md)
- [One old disk brought a retired ledger back](old-disk-revives-retired-ledger.md)
- [`recover` with an old copy of the folder moved the ledger back](old-folder-shrinks-ledger.md)
- [An old machine threw its replacement out of the ledger](old-machine-evicts-replacement.md)
- [The mark of an earlier move hid an unreachable member](old-mark-hides-unreachable-member.md)
- [A disk from before a disaster passed for a member of the new ledger](old-member-stalls-restored-ledger.md)
- [A rolled-back member elected the lagging one after 30 s](one-link-cut-and-rollback.md)
- [Nodes stayed on a member that could not commit](one-member-disk-stalls.md)
- [A founder from before a growth took the others' entries](outgrown-founder-takes-entries.md)
- [An election before a write was taken for one during it](past-election-ends-a-write.md)
- [No member can join a successor that began on a plain copy of the data](plain-copy-keeps-the-lost-address.md)
- [A power cut during the removal of a voter left the others waiting](power-cut-during-a-removal.md)
- [A member that was put back to a promotion forked the ledger](promotion-past-the-mark.md)
- [Replacing a live host took the quorum away while another was dead](replace-costs-quorum.md)
- [A replaced host that had returned kept a ledger from starting](replaced-host-blocks-start.md)
- [A replaced host took its successor's seat](replaced-host-evicts-its-successor.md)
- [A member that was moved back to an earlier address was evicted again and again](replaced-member-evicts-its-successor.md)
- [A pause during the replay of a log lost a confirmed upload](replay-loses-writes.md)
- [A restart during another member's rejoin stopped the ledger for 30 s](restart-during-rejoin.md)
- [A node served a view from one member and wrote through another](returning-member-forks-nodes.md)
- [A member came back with writes that the ledger had lost, and served them](returning-member-forks.md)
- [A member that ran on through a second recovery keeps the others from starting](running-rival-holds-back.md)
- [The replacement of a second ledger host stopped the cluster](second-replaced-host-stops-the-cluster.md)
- [Five seats had six voters](sixth-voter.md)
- [A member's rejoin once took over 8 s](slow-rejoin.md)
- [Replacing the only member's host founded a second, empty ledger](sole-member-replaced.md)
- [One ledger member with a hung disk stopped the nodes that used it](stalled-member-disk.md)
- [`status` did not say what the ledger waited for](status-hides-the-ledgers-wait.md)
- [New members gave their ledger up for that of the hosts which they had replaced](successors-join-a-given-up-ledger.md)
- [Two members went on after 10 s without the only one that had a write](third-member-silent.md)
- [A torn record could pass for an entry with index 0](torn-record-without-body.md)
- [A torn write made a whole log count as none](torn-write-hides-log.md)
- [Two sound members of three had no quorum](two-of-three-no-quorum.md)
- [One kill during the hand-over of a ledger's only member stopped it for good](uncommitted-removal.md)
- [A member whose log could not be read said that it had none](unreadable-log-counts-as-empty.md)
- [A slow watch skipped writes, and its node kept a false view](watch-skips-changes.md)
- [A sound member counts as rebooted, and waits for a dead one](sound-member-counts-as-rebooted.md)
- [An old host whose disk could not be written kept its successor out](broken-host-kept-its-successor-out.md)
- [An emptied member's answer revived a replaced ledger](emptied-member-spoke-for-old-seats.md)
- [`cluster found` on retired hosts retired the live ledger](founding-on-retired-hosts.md)
- [A full disk on another member left the moved seat without a vote](full-disk-left-a-seat-without-a-vote.md)
- [A log that was put back past its note was trusted](log-put-back-past-its-note.md)
- [A member that resumed from a snapshot of its memory passed for sound](member-resumed-from-a-snapshot.md)
- [On a large ledger, a new member never got its vote](new-member-never-votes-on-large-ledger.md)
- [Nodes with their changed folders lost the members that had yet to be replaced](nodes-forgot-present-members.md)
- [A successor that could not reach the old leader never voted](successor-cut-off-from-the-leader.md)
- [A successor did not get a raised quota](successor-lacked-the-quota.md)
- [A successor took another member's seat](successor-took-another-seat.md)
- [Successors of all members waited for ever](successors-of-all-members-waited.md)
- [Members at other addresses were listed twice](members-listed-twice.md)
- [A successor that was renamed stayed a standby](renamed-successor-stayed-a-standby.md)
- [`status` hid a successor that kept the name](status-hid-a-successor-with-the-same-name.md)
- [A successor that could not call the old leader never voted](successor-could-not-call-the-leader.md)
- [A successor went for a seat that its order did not name](successor-went-by-its-name.md)
- [A successor that waited for a member kept it from rejoining](waiting-successor-kept-a-member-out.md)

## Disks and stored files

- [After a resumed watch, every node deleted a new model's layout](resumed-watch-deletes-a-layout.md)
- [One bad sector killed every pull with SIGBUS](bad-sector-kills-every-pull.md)
- [Blobs took the ledger's room](blobs-crowd-out-the-ledger.md)
- [A form that was damaged on a node's disk was merged](curl-push-merged-damaged.md)
- [A site was blamed for a node's disk](curl-push-refused-for-nodes-fault.md)
- [A blob was lost though its damaged copies together held all of it](damaged-copies-are-not-joined.md)
- [One damaged inode stopped the scrub and the next start](damaged-inode.md)
- [Part of an upload outlived its model](deleted-models-upload-stays.md)
- [Merges that a round had dropped filled the disks](discarded-merges-fill-disks.md)
- [A disk that hung only on reads kept its node in service](disk-that-hangs-on-reads.md)
- [A node with a dead disk stayed up and ready](failed-disk-is-not-noticed.md)
- [One file that hung on reads was not noticed](file-that-hangs.md)
- [Nodes on a slow disk called themselves hung](slow-disk-passes-for-hung.md)
- [A stall of the SQLite ledger's disk ended the nodes' leases](stalled-ledger-ends-leases.md)
- [Files stayed uncounted after a failed removal or sync](files-left-uncounted-after-errors.md)
- [One site could fill a node's disk with a form](form-past-its-limit.md)
- [A node could not start on a full disk](full-disk-stops-restart.md)
- [A node with a full disk forgot what it had seen](full-disks-forget-revocation.md)
- [Every repeat of a push met the one full node](full-node-in-step-with-balancer.md)
- [One hung disk blocked a push through every node](hung-disk-blocks-push.md)
- [A slip deleted the spare copy of an accepted upload](kept-upload-deleted.md)
- [An upload that could not be staged kept out one that could](large-staged-body-starves-small.md)
- [The gauge of free room did not warn of refused uploads](metrics-mislead-about-disks.md)
- [Nodes on one disk take the ledger's room](neighbours-take-the-same-room.md)
- [Nodes that share a disk kept room for one copy between them](one-disk-spare-is-too-small.md)
- [A power cut could damage the spare copy of an accepted upload](outbox-synced-late.md)
- [Two seconds of read errors deleted every copy of a blob](passing-eio-deletes-every-copy.md)
- [Staged pieces waited for slow uploads with large records](pieces-wait-for-large-records.md)
- [Second copies of old versions took the room of the next one](quorum-copies-take-the-versions-room.md)
- [The repair insisted on a zone that was full](repair-insists-on-full-zone.md)
- [A full node kept blobs at one copy for good](repair-starved-by-full-node.md)
- [Third copies took the room of the next version](repair-takes-the-versions-room.md)
- [A disk that was mounted late stayed unseen](returned-disk-stays-unseen.md)
- [A disk that was only slow had its sound copies set aside](slow-disk-taken-for-hung.md)
- [Copies stayed out for minutes after slow read errors](slow-read-errors-outlast-the-fault.md)
- [Slow syncs on every node stop all uploads](slow-syncs-stop-uploads.md)
- [A paused sole node accepted an upload with one copy after others had joined](sole-node-accepts-one-copy-late.md)
- [Staged pieces stayed on a disk for good after a restart](staged-pieces-outlive-restart.md)
- [Staged pieces took the room of the next version](staged-pieces-take-the-versions-room.md)
- [Uploads in pieces kept each other out for good](staged-uploads-block-each-other.md)
- [A stray file stopped a node's start](stray-file-stops-start.md)
- [A tight disk dropped every cut upload at once](tight-disk-drops-every-start.md)
- [Two nodes with room never found each other](two-with-room-never-meet.md)
- [A file that could not be looked at was taken for gone](unseen-file-taken-for-gone.md)
- [A file whose name was never synced counted as a copy](unsynced-name-counts.md)
- [The room that was kept for a version left out its heads](version-room-leaves-out-heads.md)
- [A round that waited for a lost upload kept its other uploads at two copies](waiting-round-keeps-two-copies.md)
- [A published version could rest on two copies of an upload for minutes](deferred-version-rests-on-two-copies.md)
- [A hung mount silenced its node](hung-mount-stops-the-loop.md)
- [Beside nearly full disks, new blobs stayed at two copies](new-blobs-stay-at-two-copies.md)
- [An orderly stop threw away the uploads under way](orderly-stop-dropped-starts.md)
- [One site's breaking link wiped out the others' starts](starts-grew-as-a-square.md)
- [A resume at a tight disk throws its own start away](resume-drops-its-own-start.md)

## Draining and replacing nodes

- [A drain deleted the only good copy](drain-deletes-only-good-copy.md)
- [A node was forgotten with the files that could undo a recovery](drain-leaves-undo-behind.md)
- [A drain waited for a zone that was down](drain-waits-for-dead-zone.md)
- [A drain waited for a hung disk, and for a node that cannot be reached](drain-waits-for-unreachable-node.md)
- [An upload through a drained node was stored only on drained nodes](drained-nodes-take-all-copies.md)
- [A node was called drained while it had the only files](drained-with-the-only-copy.md)
- [A draining node counts towards an approval's quorum](draining-node-in-approvals-quorum.md)
- [A lost upload held up every drain, even once it was dropped](dropped-upload-holds-up-drains.md)
- [A forgotten node counted towards a quorum of copies](forgotten-holder-counts.md)
- [A drained node that was forgotten while it ran came back as a full node](forgotten-node-comes-back.md)
- [Once 64 reads hung on one node, another node's drain stalled](many-hung-files-stall-drain.md)
- [Moving a cluster of one host by the manual left blobs on the old disk](replaced-node-keeps-the-only-copies.md)
- [After a node was replaced, the others stayed full and rounds stopped](replaced-node-leaves-others-full.md)
- [Replacing every host left the only copies out of reach](replaced-nodes-lose-the-ledger.md)
- [`cluster add --replaces` deleted a host's data](replaces-deletes-live-data.md)
- [After a model had resumed, drains never ended](resumed-model-lists-an-abandoned-merge.md)
- [Retiring nodes under load lost acknowledged uploads](retiring-under-load-loses-uploads.md)
- [Two drains at once were both accepted](two-drains-at-once.md)
- [A node that had not started since a recovery was forgotten with its undo](unstarted-node-forgotten-with-the-undo.md)

## Networks, proxies and caches

- [The region's cache served half as many sites, and failed behind common certificates](cache-hop-halves-capacity.md)
- [A region's cache gave a withdrawn merge to any site](cache-keeps-a-held-merge.md)
- [The regional cache served a deleted model's tensors](cache-serves-deleted-model.md)
- [A client waited on a connection that its node had forgotten](client-sits-on-rebooted-node.md)
- [A clock that was behind failed TLS, and the error blamed the CA](clock-behind-fails-tls.md)
- [A closed client was opened again by a question that outlived its upload](closed-client-opened-again.md)
- [A node's crash ended a site that waited behind nginx](cut-poll-ends-waiting-site.md)
- [One bad byte in a region's cache failed all its pulls](damaged-region-cache.md)
- [A caller that read nothing was never dropped](deaf-reader-never-dropped.md)
- [A firewall's 202 made a command loop without end](endless-202.md)
- [A forked child forgot the spare nodes](forked-child-has-no-fallbacks.md)
- [A site stayed on a node that the balancer had marked down](glued-to-cut-off-node.md)
- [The kernel's timer cut a download that was still moving](kernel-cuts-a-slow-download.md)
- [`login` kept the old target of a link to the CA file](login-resolves-ca-link.md)
- [The shipped nginx cut slow readers](nginx-cuts-a-slow-reader.md)
- [In a crowd, a site's poll was silent for longer than the manual promised](poll-outlasts-idle-limit.md)
- [A web proxy's rate limit ended a waiting site](proxy-429-ends-waiting-site.md)
- [A pull failed behind a proxy that drops `Range`](proxy-drops-range.md)
- [No push got through a proxy that resets large bodies](proxy-resets-large-bodies.md)
- [A push sat on a frozen node behind haproxy](push-sits-on-frozen-node.md)
- [Time in a node's queue used up a site's patience](queue-uses-up-patience.md)
- [A body that was moving looked still](refilled-buffer-looks-still.md)
- [The saved CA was ignored once a URL and a token were given](saved-ca-ignored.md)
- [With several proxies' URLs, a push sat on a frozen node](several-proxies-hide-a-frozen-node.md)
- [A caching proxy served the model with no token](shared-cache-keeps-tar.md)
- [One short file in a cache stopped a region](short-file-in-cache.md)
- [A steady download was cut for being slow](slow-download-is-cut.md)
- [A form is silent for longer than nginx waits by default](slow-form-behind-a-proxy.md)
- [One slow node of three held up its sites for minutes](slow-node-among-three.md)
- [A steady but slow push was cut and given up](slow-push-is-cut.md)
- [A proxy's 521 ended a wait](wait-ends-on-proxy-5xx.md)
- [A connection that sends one byte keeps its place for 15 s](begun-strangers-keep-their-places.md)
- [Sites waited 50 s at a node that had hung up on them](hang-up-went-unheard.md)
- [Under TLS a site does not hear a proxy's hang-up](hang-up-unheard-under-tls.md)

## Memory and load

- [A node that had missed the publish held its uploads until it had read every head](cold-heads.md)
- [Sums were made again although their node still had them](sums-made-again-without-a-fault.md)
- [A crowded node cut off a slow scrape of its metrics](crowded-node-cuts-a-scrape.md)
- [Sums that were called off stayed in memory](abandoned-sums-stay-in-memory.md)
- [Abandoned tries stayed in the line of checks](abandoned-tries-stay-in-line.md)
- [Each cut download stayed in a node's memory](cut-pull-leaks-memory.md)
- [An extra among thin adapters overruns a node's memory](extra-overruns-memory.md)
- [A merger read far ahead where sites trained few matrices](few-matrices-overrun-memory.md)
- [The float64 stack made nodes too small for their models](float64-stack-outgrows-nodes.md)
- [A node on a free-threaded Python went past its memory](free-threaded-node-passes-its-memory.md)
- [Each stopped archive stayed in a node's memory](hung-up-tar-leaks-memory.md)
- [Idle models took a node's whole event loop](idle-rankers.md)
- [Malformed scores overran a node's memory](large-scores.md)
- [A job of very many matrices could not ask for its slices](long-peer-url.md)
- [A large embedding from 0.6.0 needed a larger node](long-strips-outgrow-nodes.md)
- [All nodes froze at the close of a round with many experts](many-experts-freeze-the-close.md)
- [Finishing a matrix took more memory than the plan has for it](memory-over-plan.md)
- [A node's memory seemed to grow with the rounds](node-memory-grows.md)
- [One slow timing of a core confirmed itself](one-timing-confirms-itself.md)
- [A large round's publish put every node's watch out of step](publish-deletes-every-training.md)
- [A node's memory grew with every round of a large fleet](requests-wait-for-the-collector.md)
- [One slow `pull.tar` kept staged uploads, backups and new models waiting](slow-archive-keeps-uploads-waiting.md)
- [Slow downloads stopped uploads and the merge](slow-readers-stop-uploads.md)
- [Small adapters pushed with curl took twice a node's memory](small-forms-overrun-memory.md)
- [A sparsely changed embedding overruns a node's memory](sparse-embedding-overruns-memory.md)
- [Unfinished uploads took all of a node's open files](staged-pieces-take-all-files.md)
- [A node did not start in time with many capped sites](start-with-many-capped-sites.md) (superseded)
- [A node that stepped aside had all inherited sums begun again](stepping-aside-deals-all-orphans-again.md)
- [A float32 model stuck on nodes under a tight `ulimit -d`](stuck-under-data-limit.md)
- [Jobs that waited for memory took a node's whole loop](sums-in-turn-wedge-nodes.md)
- [A merge that waited for a lost upload kept its node busy](waiting-merge-keeps-its-node-busy.md)
- [Sums that waited for their fold outgrew a node's memory](sums-outgrow-the-plan-before-their-fold.md)
- [Three faults of a fold on 16 servers](faults-of-a-wide-fold.md)
- [The shared heads took a node's address space](heads-take-the-address-space.md)
- [A replaced worker had a low priority, and a stopped one outlived its node](workers-and-their-parent-thread.md)
- [A crowd that catches up gets copies that no budget counts](catching-up-crowd-gets-copies.md)
- [Sites that catch up take all of a peer's connections](catching-up-takes-a-peers-connections.md)
- [A closed round waited without bound for its memory](closed-round-never-gets-its-memory.md)
- [A crowd's first pulls each get a copy of the origin](first-pulls-copy-the-origin.md)
- [A fold never ended beside a busy model](fold-starves-beside-busy-models.md)
- [The view of a large ledger is in no plan](large-view-is-in-no-plan.md)
- [The most matrices overrun the smallest node](most-matrices-overrun-a-small-node.md)
- [Pushes gave up at a node that was only busy](pushes-gave-up-in-a-rush.md)
- [Resumed uploads never ended at a slow node](resumes-that-never-ended.md)
- [Each search for a receipt reads the volumes for itself](searches-for-receipts-read-alone.md)
- [One slow archive shuts out all others](slow-archive-shuts-out-others.md)
- [A slow node keeps the uploads that it has begun to check](slow-node-keeps-begun-uploads.md)
- [A move that runs past its time loses its sums at both ends](slow-move-loses-its-sums.md)
- [A slow link passed for a fast one, and was checked last](slow-link-passes-for-a-fast-one.md)
- [An upload began again from nothing because its start lay on slow nodes](slow-holder-loses-a-long-start.md)
- [A receipt waited for the disk of a node that had stepped aside](receipt-waits-at-a-degraded-node.md)
- [A slow first pull cuts others' archives](slow-pull-cuts-others-archives.md)
- [A slow first pull holds up quick ones](slow-pull-holds-up-quick-ones.md)
- [A small model's upload waited for another model's whole rush](small-model-waits-for-a-rush.md)
- [Each waiting archive keeps a plan of its own](waiting-archives-keep-their-plans.md)
- [A large piece that waits for the cache stops other models' pulls](waiting-piece-stops-other-pulls.md)

## Deployment and upgrades

- [A batch hid a restored model from an older peer](batch-hides-a-restored-model.md)
- [A host's own `threads` kept its pod from starting](chart-sets-a-key-twice.md)
- [`up` with more nodes overwrote edits to `node.toml`](more-nodes-overwrite-edits.md)
- [Moving a cluster's only host locked everyone out](moved-host-locks-sites.md)
- [The admin's client of 0.5.0 misjudges this release's cluster](old-admin-client.md)
- [A backup by 0.7.0 dropped facts that it did not know](old-client-drops-new-facts.md)
- [A node of 0.7.0 dropped the new fields of a fact](old-node-drops-new-fields.md)
- [A node of 0.7.0 stopped with a traceback](old-node-stops-with-a-traceback.md)
- [0.7.0 dropped the record of changed lifetimes](old-release-drops-lifetime-changes.md)
- [Another model took over an upload that 0.5.0 had kept](old-upload-given-to-other-model.md)
- [A node that was stopped could end in a segmentation fault](stop-ends-in-segfault.md)
- [A full disk left a server that `down` could not find](up-on-full-disk.md)
- [Any restart of a member's pod waited for a dead member](chart-had-no-orderly-shutdown.md)
- [A node ended without a word](node-ends-without-a-word.md)
- [The sites' image could not quantize](site-image-cannot-quantize.md)

## Tests and benchmarks

- [A test of moving sums passed only by its seed](handover-test-passes-by-its-seed.md)
- [The audit's test damaged a blob that nodes read by themselves](audit-test-damages-a-blob-that-nodes-read.md)
- [The benchmark's own uploads were refused, and it gave no reason](bench-refuses-its-own-uploads.md)
- [The heirs' test closed its round before the fault was known](heirs-test-closes-before-the-fault-is-known.md)
- [A ledger test once reported a lost write](lost-write-in-a-ledger-test.md)
- [Two tests of a mistyped learning rate rested on the processor's rounding](mistyped-rate-tests-rest-on-rounding.md)
- [The fault tests' quickest sites shut a slow one out](quick-sites-shut-a-slow-one-out.md)
- [The clients' record closes a round that was discarded](record-closes-a-discarded-round.md)
- [Rollbacks outran the checker's record](rollbacks-outran-the-record.md)
- [The simulator read the real clock](simulator-read-the-real-clock.md)
- [The simulator ran a real thread, so a seed did not repeat](simulator-ran-a-real-thread.md)
- [The independent check called the last round's uploads lost](stuck-run-calls-uploads-lost.md)
- [The test of a worker's memory depended on the tests before it](worker-memory-test-depends-on-order.md)
- [A pull failed while the nodes had no room to make a syndrome](waiting-for-a-syndrome.md)
- [The transport's bound on memory measured the sanitizer's quarantine](quarantine-passes-for-a-leak.md)
