# Tags for reasoning that are no tokens spoilt the prompt and the score

**Found by:** a model-run test of the fixes at sites.

**How it showed:** Under OLMo 3 Think's template, `exact_match` was 0 for a model that knew its answers with their reasoning by heart. With plain answers, training never showed the prompt's last token, and a tiny model scored 0.75.

**Cause:** Our tests gave `<think>` a token, which that tokenizer lacks. The wanted answer was then cut at the first of two `</think>`. And in the `<think></think>` that [`train` writes](think-only-in-a-prompt.md), `></` became one token.

**Fix:** An answer begins after the last such tag, whether or not it is a token. Where a token would span the prompt's end and the empty block's, the two texts are tokenized apart.

We did not do so at every prompt's end. Qwen3.5 joins two line breaks there, but that is the very prompt that it is served with when reasoning is off. A space between the tags would change the form for models that have the tokens.

**Test:** The last two tests in `tests/train/test_thinking.py`. OLMo's own tokenizer was not at hand, so the first case ran on SmolLM2's.
