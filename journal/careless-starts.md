# A careless user against the verifier

This is a second look at [measured-starts.md](measured-starts.md), apart from the work that built it. It ran 90 cases of tiny models on three nodes, under the
default policy. The oracle was each layer's whole weight in memory before and after training, held against float64 exports of the two versions.

## What got through

| Mistake | Harm | Now |
|---|---|---|
| A simulation trains one model on for the next site, two sites or two Learners resume from one `output_dir`, or two push one folder | The merged update was 71% off | Refused |
| After `pull.tar`, the last `base/` is kept, or the merged model is saved over it | The start was off by 0.6 to 1.2 times the update | Unverified |
| `num_hidden_layers` or `hidden_act` is overridden, or the class lacks a pulled layer | Another model was trained | Unverified |
| A wrong run that was not stopped edits its factors, and is pushed with `--assume-start` | The start was off by 3 times the update | Stays wrong |

**One training, two sites.** Every state that steps lead to from the pull is sound, so another site's work passed for a resume. The missing fact was which run a state belongs to.
A proof now has a random name for it, and the ledger's entry keeps that. We reasoned about three other ways, and built none:

- The site's name in the proof would refuse a right simulation, which pulls once and trains for many sites.
- A record in the workspace or the process misses two workspaces with one `output_dir`.
- The node's view alone missed 1 of 6 pairs of pushes that committed at once, on a busy machine. A key in the ledger for each training would add a guard,
  a write and a deletion to every upload. We guard one of 4,096 keys instead, chosen by the id's first digits, which needs no deletion. With 40 uploads between
  a node's view and its commit, 1% must try again. The benchmark's uploads have no training, so its figures leave out this write, which we have not timed.

**Samples.** They were 64 pages of each file, and `pull.tar` had none. They are now 4 KiB of each trained tensor, which a node can take as it sends them.
Describing a pull of 210 matrices takes 28 ms of one core.

**The config** is compared as a saved one is. At first that refused a script which had left a note of its own on the config, so only settings that the class or the pulled file knows count.

## Right runs that were stopped, or lost their proof

| Run | Now |
|---|---|
| `merge_adapter` and `unmerge_adapter` before the first step | Verified, if each entry is within that rounding. An earlier base in bfloat16 is still stopped. |
| A Trainer resumes this round's checkpoint from a run without the verifier | Unverified, since the checkpoint has the pull's stamp |
| `EXACTMERGE_VERIFY=0` is set after the pull, as the message advises | It takes effect |
| Another rank is pulled into the workspace during the run | Verified |

These are still stopped, since in memory they are the same as a mistake: a model of the site's own on the pulled base, a baseline of the same architecture under
`exactmerge run`, and a fresh adapter whose pull at rank 0 was replaced by another rank before its first step.

## What held

Stopped or refused: last round's copy of the workspace, the base of another workspace, rank or model, a leftover `adapter/`, a stale proof, `merge_and_unload` and a fresh adapter,
`get_peft_model` twice, a second adapter, a changed scale, an unfrozen base, a kept optimizer on a new model, a resume after a discard, a rollback with `--assume-start`,
Lightning's old checkpoint, and a cell that is run again after the stop.

Merged within 1e-7 of what was trained: Lightning with a resume and with workers, GRPO, L-BFGS, Adafactor, two sites in threads, a kept optimizer, GPT-2's square layers, rsLoRA, a named adapter,
a pickled model, a sweep and a copied workspace. Rounded uploads were within their tolerance. Factors that are cast to bfloat16 bring their start's rounding into the update,
0.3% to 1.8% of it here, unless the model is in bfloat16 and the scale a power of two.

The quick start ran for three rounds on SmolLM2-135M with TRL, also under torchrun and from a read-only workspace.

`test_devices.py` had a test of an adapter that is saved over an archive's. It is now the trial "pull.tar: new factors are saved over the adapter", on a real archive.

## A second try, at these mends

These were verified: changes of the cache, the special tokens, the attention kernel and dropout; three sites in turn, in copies or in forks of one model;
and two kept Learners over three rounds with resumes. Another RoPE or norm epsilon was refused, and so was a checkpoint that was trained under another activation.

| What remains | Outcome |
|---|---|
| Five rounds of `merge_adapter` and `unmerge_adapter` in bfloat16, before the first step | It is stopped, since the bound allows for two. |
| A larger `max_position_embeddings` | Unverified |
| One optimizer is kept for several sites, and the factors are reset through `.data` | Unverified. With `load_state_dict` or a new optimizer it is verified. |
| An earlier float32 base, three steps at a rate of 1e-6 behind, is loaded in bfloat16 | It is verified and merged. It was 2e-6 from the pulled base in norm, and the cast moves either by 2e-2. |

The six trials of ZeRO still pass. accelerate uses FSDP only on GPUs, so we patched it to run a Trainer on two CPU processes. An earlier base was stopped under FSDP1 and FSDP2.
FSDP1 was verified and merged. Its resume is untried, since the Trainer here left the pulled factors in place of the checkpoint's.
A right run of FSDP2 was verified at its first step, but PEFT hung as it saved, also without the verifier.
Full checkpoints crash on CPUs without the verifier too, and for FSDP1 we had to switch their offloading off.
