# Scoring a classifier with `--quantize` crashed on its head

**Found by:** a model-run test of training at a site.

**How it showed:** A request for scores ended `train --quantize 4bit` with `N must be divisible by block_n`, and each restart too. `evaluate --export --quantize` on an adapter ended with a `KeyError`.

**Cause:** Only a `Learner` told the loader which modules are trained whole, so the others quantized the head.

**Fix:** A site's scoring takes those modules from the version's layout, and an export's from its adapter.
The loader also keeps bitsandbytes from repacking weights to evaluate, as a `Learner` does. That crashed on a whole export's head, and gave a version a loss of 1.8153 where the site's own score was 1.8127.

**Test:** `test_every_way_of_scoring_spares_a_head_from_quantizing` in `tests/train/test_classifiers.py`.
