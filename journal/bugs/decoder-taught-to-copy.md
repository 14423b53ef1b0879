# BART's decoder was taught to copy

**Found by:** a model-run test of a whole programme.

**How it showed:** `train` taught a `BartForCausalLM` to repeat its input, and that was merged. `evaluate` sent 4.45, where the next token's loss was 5.51.

**Cause:** We passed `labels`, and trusted the class to shift them. The decoders of BART, Pegasus, TrOCR and their like do not.

**Fix:** The loss is taken from the logits. Only a mixture of experts whose config asks for its router's loss keeps the class's own, so that term stays.
XLM, XLNet and CPM-Ant attend both ways by default: a later token changed their earlier logits. They have no such loss, so the command refuses them as it does BERT.

**Test:** `tests/train/test_next_token_loss.py`.

**Cost:** None known.
