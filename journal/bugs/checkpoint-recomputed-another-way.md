# A hook that came or went broke a checkpoint's recomputation

**Found by:** a model-run test of [the joined layer](../host-work.md), before any release had it.

**How it showed:** With gradient checkpointing, `FlopCounterMode` or a hook on `lora_A` around the forward pass alone made the backward pass raise `CheckpointError`. Plain PEFT allows both.

**Cause:** The layer chose at each call whether to join its products, and the two ways save different tensors. Nothing recorded which way the pass had taken.

**Fix:** A layer keeps the choices of its last 16 passes, each with autograd's next node number. A recomputation takes that of the pass which made the node that asks for it. A reentrant checkpoint makes a new graph, so it chooses anew, and calls a new hook.

| Option | Outcome |
|---|---|
| Never join inside a checkpoint | Not built. TRL's trainers checkpoint by default, and would lose the gain. |
| Repeat the last choice | Not built. One loss may have several passes, with a hook in one of them. |

**Test:** `test_a_checkpoint_is_recomputed_as_it_was_computed_though_a_hook_comes_or_goes` in `tests/train/test_joined.py`.

**What else was compared:** Against plain PEFT in float64, logits and gradients were within 5e-7 in float32: with each kind of checkpoint, compiled, copied, with two adapters and under Opacus. Under autocast they were nearer than without the join.
Joined and unjoined runs of TRL's SFT, DPO, KTO and GRPO moved the adapter alike to 3e-6, and gave the same losses under DDP, both FSDPs, and ZeRO 2 and 3.
