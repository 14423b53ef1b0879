# A site on transformers 4 trained another model, and was verified

**Found by:** a model-run trial with older libraries.

**How it showed:** transformers 5 saves RoPE's settings in `rope_parameters`, and 4.57 passes over them. A site trained with a base of 10,000 for 500,000, and its push was accepted as verified.

**Cause:** Every comparison asked the site's own library what the config means. And on that release an ImportError had switched off the twin, the loaded comparison of configs and the probe, without a word.

**Fix:** The config is now read as it is stated. A setting that no file of the site's class spells is not read. `rope_parameters` is translated, so a run is stopped only if RoPE differs.
The twin now builds on old releases too. Only the conversions of stored tensors need 5.20, and a tensor that needs one goes unverified, by name.

| Option | Outcome |
|---|---|
| Require the transformers that saved the model | It refuses every site that is one release behind, and nearly all of those are right. |
| Object to every setting that is not read | Publishers leave notes in configs, which no release reads. |
| Record at creation which settings the admin's library reads | Exact, but models that exist lack the record. |
| **Object to unread settings that are on, if a newer release saved the config** | Chosen. A note in such a config costs an upgrade. |

**A setting that is off can ask for something too.** We assumed that it could not. Then about 70 tiny models were saved by 5.27 and run on 4.57, and their logits were compared.

| Model | Logits apart | First rule | Now |
|---|---|---|---|
| T5 v1.1, LongT5, UMT5 (`scale_decoder_outputs` is false) | 80% | **Verified** | Unverified |
| mT5 (5 never scales, and saves `tie_word_embeddings` as true) | 80% | **Verified** | Unverified |
| Pegasus with untied tables, which 4 shares anyway | 100% | **Verified** | Unverified |
| The original T5, Falcon, ESM, GPT-OSS | Under 1e-6 | Unverified | No objection |

A short table now says what a release computes with in place of a setting that it does not read. It also covers Qwen3-MoE, whose `num_experts` has another name in 5.
Every untied encoder-decoder of a newer release gets an objection on 4, though BART would be right. Apertus goes unverified on 4.57, which cannot build it without weights.

It misses a setting that a release spells and reads otherwise, and one that a newer release has dropped.

**Test:** `tests/verify/test_older_libraries.py`, with the real 4.57.6.
