# `exact_match` gave 0 to a perfect model

**Found by:** a model-run test of a whole programme.

**How it showed:** Under Qwen3's template the model wrote an empty `<think>` block first, as it was taught. Under that of Qwen2.5's base models it ran past the end of its turn. And one long prompt cut the answers of its whole batch.

**Cause:** The metric knew nothing of what a template puts around an answer, and stopped only at the config's end tokens. A batch had the room of its longest question.

**Fix:** `train/data/frames.py` renders the record with a marker as its answer, and so finds the words before it and the token that ends it. The model's text is cut to what lies between. Putting those words into the prompt was simpler, but would have given the model the record's reasoning. A question joins no batch that would shorten its answer.

**Test:** The `framed` cases and `test_a_long_question_takes_no_room_from_the_others_answers` in `tests/train/test_metrics.py`.
