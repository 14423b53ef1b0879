# Leads on models, the verifier and exports

## Logits across the architectures

An earlier comparison had 211 results, and 224 cases with none. Its script and log were not kept, so those cases cannot be traced.
[A new script](code/logits_by_architecture.py) records where each class stops. One site trains with plain PEFT, with experts as targets and a norm as an extra, and must get a proof.
The whole export and the `--lora` export must then give its logits.

| Outcome, of 380 classes | Count |
|---|---|
| Verified, and both exports within 1e-4 | 275 |
| The tiny model fails before exactmerge is called | 103 |
| Refused at `create`, since it has no linear layer to adapt (BiT, PoolFormer) | 2 |
| Refused at the push, or other logits | 0 |

So the gaps come from how the tests shrink a config. Of the 103, transformers refuses the shrunken config in 30, and 8 stay too large. The rest fail as they are built or on the one input.

## Other leads

| Lead | Outcome |
|---|---|
| A type that borrows another's class is refused | [A bug, fixed](bugs/borrowed-class-gets-no-proof.md). |
| `sarvam_moe` was wrong once saved and loaded again | [A bug of the `Learner`, fixed](bugs/learner-misreads-a-borrowed-config.md). |
| `transformers_weights`, `lara_mini`, batch norm, a resumed extra's rounding | Fixed earlier, with tests. |
| A chat template or tokenizer is edited in the pulled base | The run has no proof. |
| A saved tokenizer's `add_bos_token` is not compared | True, [by design](bugs/learner-end-token.md). |
| One entry of a packed expert is written between two steps | The run has no proof. |
| DeepSpeed | All 22 cases of ZeRO pass with DeepSpeed 0.20.4 on the CPU, after [one fix](bugs/other-process-is-not-heard.md). |
| The probe with 4 and 8 bits, experts, flex attention, checkpointing and a compiled model | A harmless patch passes, and one that acts does not. |
| The probe's limits on pretrained models | [A bug, fixed](bugs/probe-limits-misjudge-real-models.md). |
| Tiny models that were 6 to 17% off in bfloat16 | The eight were not named. Of 19 that were run, 18 with experts, one was 3.0% off and the others under 0.8%. With the same experts chosen, that one was 0.56% off, and bfloat16 alone moves it by 0.49%. |
| Packed experts in DBRX, Bailing, Gemma 4, Dots1, Kolibri, Kimi Linear, LFM2-MoE, MiMo V2 and Zaya | All nine were verified, and both exports were within 1e-6. |
| Adapters that MLX-LM 0.32 trained on the CPU | In two rounds, the export gave MLX's logits within 1e-6. An earlier base, a resumed adapter, DoRA and full tuning were refused. |
| A base in compressed-tensors' FP8 | The push is refused for lack of proof, from an earlier base or the pulled one. Our hand-made copy in int8 failed before any step. |
| Bamba's `out_proj`, which a fused kernel bypasses | It is no target. With a stand-in at the kernel's call, the other layers were verified and merged. |
| `pull --base` with only a Git LFS pointer | A first pull is refused with that cause, on purpose, before hours of downloading. `tests/client/test_own_base.py` shows it. |
| A patched table of activations, a soft prompt, a signal during the probe | Bugs, fixed: [the table](bugs/patch-by-a-library-function-is-verified.md), [the prompt](bugs/soft-prompt-is-verified.md) and [the signal](bugs/probe-undoes-a-signal.md). |

## Not tried

- A real fused kernel, and FSDP under a Trainer, which need a GPU.
- The probe under tensor parallelism, and a stale base in GPTQ or AWQ. The rule that refuses compressed-tensors covers every quantizer but bitsandbytes.
- Packed experts at full size. A PEFT before 0.22 is below the version that the package requires.
