# Converting PiSSA dropped a classifier's trained head

**Found by.** A model-run test of the clients and connectors.

**How it showed.** A site followed the manual's remedy for PiSSA. PEFT's converter keeps only `lora_A` and `lora_B`, so the head moved by 0
and the logits were off by 0.95 of the training.

**Cause.** A missing extra meant no change, even where the config said that it was trained.

**Fix.** A file is refused if it has none of the extras that its `modules_to_save` names, none of the biases that its `bias` trains, or none
of the embeddings among its `target_modules`. Asking for every one would refuse a class that lacks a part of the model, such as the text
half of one that also sees.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_a_file_that_lacks_what_its_config_trained_is_refused`.

**Cost.** A site that strips its extras from the file on purpose must take them out of the config too.
