Superseded by [naming a script's own code](../naming-own-code.md).

# Pooling at the last token loses the proof

**Found by:** a model-run test of the verifier's try at a save, and of its watched hooks.

**How it showed:** A patch had CLIP's text tower pool at the last token, which on each real text is the end token. The run was refused.

**Cause:** [Pooled answers are compared](tower-that-pools-otherwise-is-verified.md), and the probe's text has no end token.

**Still open:** No fix was built. A patch that looks the end token up keeps the proof. `test_a_text_tower_may_pool_at_its_last_token` in `tests/verify/test_hidden_changes.py` is expected to fail.
