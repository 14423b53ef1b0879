# `exact_match` asked in a form that training never showed

**Found by:** a lead of a model-run test of a whole programme, then run on a cluster.

**How it showed:** Under the template of DeepSeek-R1's distillations, a tiny model learned its answers to a loss of 0.06, and `exact_match` was 0.

**Cause:** That template ends a prompt with `<think>`, which a whole conversation lacks. Those of OLMo 3 Think, GLM 4.7, Nemotron 3 and some of Gemma 4 differ too, by their rendering.

**Fix:** If a conversation does not go on from its prompt, the question ends as one with a bare answer does. That gives away none of the record's reasoning. For the known templates, `train` [now shows the prompt's form](think-only-in-a-prompt.md).

**Test:** The `opens` cases in `tests/train/test_metrics.py`.
