# ZeRO and fused AdamW hid a base weight that was trained

**Found by:** a model-run test of the clients and connectors.

**How it showed:** An embedding was unfrozen under ZeRO-2, or after a Trainer's third step. Both runs were verified, and the exports' logits were 61%
and 50% off.

**Cause:** ZeRO has moved the gradients before its step, and fused AdamW does not count as a write. The samples missed the few rows that moved.

**Fix:** The [sum of the whole base](small-edit-of-base-unseen.md) ends the proof in both. A weight that ZeRO has marked for training also stops the
first step.

**Test:** The trials "ZeRO-2, embedding too" and "a weight is unfrozen for the last step of fused AdamW".

**Cost:** None.
