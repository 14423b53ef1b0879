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

Of 22 default configs that 5.27 saved, 4.57 may train 19. It is unverified on Qwen3-MoE (`num_local_experts`), T5 (`scale_decoder_outputs`) and Falcon (`num_key_value_heads`), where only the defaults may agree.

It misses a setting that a release spells and reads otherwise, and one that a newer release has dropped.

**Test:** `tests/verify/test_older_libraries.py`, with the real 4.57.6.
