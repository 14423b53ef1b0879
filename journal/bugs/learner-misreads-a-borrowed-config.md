# A Learner misread the config of a type that borrows a class

**Found by:** a lead from a model-run test of the model families.

**How it showed:** Under a `Learner`, a `sarvam_moe` that was merged, saved and loaded again was 140% off. If its config left RoPE to the type's defaults, the `Learner` trained a model that was 48% from the published one, and nothing objected.
Loaded by `AutoModelForCausalLM`, the same model was refused.

**Cause:** The `Learner`, and the twin that checks it, called `Glm4MoeForCausalLM.from_pretrained`. That reads config.json as GLM's kind of config, with GLM's defaults, and saves Sarvam's keys under GLM's type.
`exaone`, `internlm3`, `iquestcoder`, `param2moe` and `sarvam_mla` borrow a class too.

**Fix:** Both are given the config that `AutoConfig` reads. A `load` that uses the borrowed class is refused if that changes a setting.

**Test:** `tests/train/test_borrowed_classes.py`.
