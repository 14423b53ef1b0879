# A request for scores quantizes a classifier's head

**Found by:** a model-run test of training.

**How it showed:** `train --quantize 4bit --held-out` ended with `N must be divisible by block_n`, and so did each restart. With the kernel for AVX-512 BF16 switched off, a tiny model's loss of 1.58 was replaced by 1.30.

**Cause:** `Requests` makes its loader with no extras, where `loader_for` spares them for the `Learner`. `answer_requests` catches only three kinds of error.

**Fix:** A site's scoring takes the modules to spare from the version's layout. That still left a loss of 1.8153 for 1.8127, since bitsandbytes repacks its weights to evaluate on such a CPU. The loader now stops that, as a `Learner` does. `answer_requests` catches what it did before.

**Test:** `test_a_quantized_classifier_repeats_its_score_when_the_admin_asks` in `tests/train/test_open_classifiers.py`.
