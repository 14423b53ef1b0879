Superseded by [naming a script's own code](../naming-own-code.md).

# A run on a patched model was verified

**Found by:** the journal, which admitted it.

**How it showed:** With its last norm patched out, or a hook that doubled it, a run got its proof. So did one with another sinusoid table, another padding token in DPR, or other RoPE frequencies under a `Learner`.

**Cause:** The verifier saw only tensors and the config. It passed over tables that a module may rewrite, and took the special tokens for settings of generation. A `Learner` watched only what a checkpoint holds.

**Fix:** Altered code and rewritten tables are [judged by the model's answers](../altered-code.md). A token that a class compares its input with is no longer free. A `Learner` compares unsaved buffers as it loads, and watches them and the tokens from then on.

**Test:** `tests/verify/test_altered_code.py`, DPR in `tests/verify/test_matching.py`, and `tests/train/test_frozen.py`.

**Cost:** 40 ms a step for 2,663 modules, and four passes of 16 tokens whenever the alterations change.
