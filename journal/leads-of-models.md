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
| `sarvam_moe` was wrong once saved and loaded again | Not repeated with a plain save and load, which gave the same logits. Not run under a `Learner`. |
| `transformers_weights`, `lara_mini`, batch norm, a resumed extra's rounding | Fixed earlier, with tests. |
| A chat template or tokenizer is edited in the pulled base | The run has no proof. |
| A saved tokenizer's `add_bos_token` is not compared | True, [by design](bugs/learner-end-token.md). |
| One entry of a packed expert is written between two steps | The run has no proof. |
| DeepSpeed | All 22 cases of ZeRO pass with DeepSpeed 0.20.4 on the CPU, after [one fix](bugs/other-process-is-not-heard.md). |
| The probe with 4 and 8 bits, experts, flex attention, checkpointing and a compiled model | A harmless patch passes, and one that acts does not. |
| The probe's limits on pretrained models | [A bug, fixed](bugs/probe-limits-misjudge-real-models.md). |

## Not tried

- A real fused kernel that bypasses a layer. `tests/verify/test_devices.py` has a stand-in for one.
- FSDP under a Trainer, the probe under tensor parallelism, and a stale base in GPTQ, AWQ or compressed-tensors.
- Packed experts at full size, or with a PEFT before 0.22.
- Why 8 tiny models were 6 to 17% off in bfloat16.
