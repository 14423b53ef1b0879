# Measuring a start in the trainer

[one-rule-for-starts.md](one-rule-for-starts.md) has what a push does with the result.

## The problem

The merge subtracts the start that an upload claims. 0.6.0 guessed from the saved files whether that claim was true, in 2,100 lines. Right and wrong
runs can leave the same bytes ([signed-starts.md](signed-starts.md)), so no tuning could finish that. In 72 real trainings of tiny models, most of the
wrong ones aimed at its known gaps, it merged 27 of 33 wrong runs and refused 4 right ones.

## Options

| Design | Outcome |
|---|---|
| Always pull at rank 0 | Resumes, PiSSA, LoftQ and a stale base still merge, and the loss is 2.228 against 2.162. |
| More evidence in the saved files | PEFT saves nothing of the base. |
| Send the end less a measured start | It needs the measurement too, doubles the rank, and accepts training on the wrong model. We use it for extras alone. |
| A `.pth` file in the wheel | It worked, but adds 3 ms to every Python, and cannot know that a run is meant for a pull. |
| Compare at the first step only | A warm-up step and then a resume defeat it. |
| Compare at the first step, and log a sampled hash after each step | The prototype, of 357 lines. It merged 1 wrong run, an edit of one entry. Each step waited for the device twice, and took 24 ms at 224 matrices. It could not see FSDP1 or ZeRO. |
| **Compare at the first step, keep a checksum on the device, and hash only what is saved** | Chosen. |

A state is *sound* if it is the pulled start, or one optimizer step from a sound state on the pulled base.

## What each change from the prototype gains

- **A proof at `state_dict`, in place of one at each step.** Every way of saving calls it. Saves are rare, so the hash can cover every entry, which closes the edit of a
  saved file. A step writes no log.
- **An integer sum of all trained bits, before and after each step.** It closes the edit in memory. The result stays on the device as a flag, so no step waits. Norms would
  have taken one call, but their last bits depend on the number of threads. The price is that a write through `.data` is learnt of only at the save, too late to compare again.
  So the host also looks at pointers, version counters and the pull's file, and any change there brings a full comparison at once.
- **No collective calls.** The prototype gathered FSDP2's shards. Now that a pull switches the verifier on, it may be on in the first process alone, and a gather would hang the
  job. Each process compares its own shard with the same slice of the file, and leaves its finding in the group's store. The same code then served FSDP1 and ZeRO-3, so no
  Trainer callback was needed. DeepSpeed's `engine.step` stands for the optimizer's.
- **Tensors that no round changes are the control.** If they differ too, the base is a lossy copy and the run goes on unverified. The prototype stopped a fresh GGUF copy. The
  price is that a stale one is refused at the push, and no longer stopped.
- **PiSSA's sum is checked entry by entry.** The prototype's bound in norm was 0.8% in bfloat16, which is more than a round changes.
- **A fused kernel shows by a read.** A missing gradient alone also fits an idle expert. So it takes a parent that has read the layer's weight, no call, and no gradient.
- **Only a model that shows the pull may be stopped,** unless `exactmerge run` has declared it. A program that pulls may train a baseline on the original weights too.
- **The pull's files are sampled.** Otherwise an old adapter that was copied over `work/adapter` would be compared with itself.

## Wrong guesses

- A Learner watches its own base, so the verifier skipped it, and with it the conclusion that nonzero fresh factors on an unchanged base are wrong. LoftQ passed until the old tests were run.
- An unverified state gets a proof that says so, so that its checkpoints can be resumed. At first such a proof counted for any pull, which turned a wrong start into a doubtful one.

## Results

`tests/verify/cases.py` has the 72 trials and 49 more. No wrong run is merged, and the two with rounded extras are mended to within 1e-4. No right run is stopped.
`init_lora_weights=False`, which 0.6.0 accepted, starts from noise, and we now count it as wrong. Five right runs go unverified: steps by hand, a script's own master
copies, averaged weights, an emulated GGUF base and a dequantized one. ZeRO-2 and ZeRO-3 ran under a Trainer with DeepSpeed 0.20.4 on the CPU, and FSDP1 and FSDP2 in a plain loop.

Of transformers' 274 classes of language model, 214 could be shrunk, built and trained by one script. All 214 were verified.

## Cost

docs/starts.md has the figures. Sampling all 809 weights of a 27B model's base took 8 ms of each step, so they take turns, 64 at a time. A merge or a reload changes
every layer, and any turn shows it.

No GPU could be had, so the design was cut to what is safe unseen. A first version kept its sums in place, so that a CUDA graph of the step would have kept them up.
But an error during a capture spoils the user's graph, and a replay would write to our memory for ever. So the verifier now launches nothing during a capture, and such a run is unverified.

## For code that makes a start of its own

`Verifier.of(model).declare(start)` says that a model in memory is sound as it is, as a Learner does after each load. `judging.declare(records, stamp, verdict, work)` says
so of factors, without torch, so that another process may begin at them.

## Where the earlier tests went

| Removed from `tests/train/` | Now |
|---|---|
| `test_resumed`: a checkpoint resumed at rank 0 | Trial "rank 0: Trainer resumes an earlier round" |
| a reused `output_dir`; another alpha and the first resumed | "another --alpha is pulled, then the first again...", "second pull with a higher --alpha" |
| half the alpha; a higher alpha (both expected to fail) | "checkpoint resumed under another --alpha", "second pull with a higher --alpha" |
| factors from one seed, in three tests | The four trials "one seed..." |
| a pulled checkpoint at rank 0 with fewer targets | "rank 0: a pulled adapter's checkpoint, no first layer..." |
| the two of a Learner | `test_wrong_starts.py` |
| a folder that vanishes beside the adapter | None, since a push no longer looks there |
| `test_loftq`: the two of a folder | "LoftQ in one layer", "LoftQ/PiSSA in place of round 1's pulled adapter" |
| a round keeps no copy of the adapter | None, since a round makes none |
| `test_saved_folders`: another base, and a true copy | "earlier base...", "rank 0: a trainer that never opens work/base", and round 1 of `test_run.py` |
| `test_extras`: a head drawn anew in the saved file | "extra drawn anew", and `test_proofs.py` |

An independent reading, of the old tests' names against the trials' code, found these pairs as strict: each wrong trial must be stopped or refused for its own cause.
