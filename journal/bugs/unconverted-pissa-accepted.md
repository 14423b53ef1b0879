Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# PiSSA that was not converted added the base's principal components to it again

**Found by.** A model-run test of the clients and connectors.

**How it showed.** PEFT's recipe sets `init_lora_weights` back to `True` before the first save. A later save without conversion got a
receipt, and the weights moved by 67 times the training.

**Cause.** The flag was the only evidence that was looked at. In round 1 the named base was not compared either, so a residual model's
folder passed.

**Fix.** Fresh factors are compared with the base, on every route: see [borrowed-starts.md](../borrowed-starts.md). A named folder is
compared in round 1 too, to within a cast to bfloat16, since a pull with `--site-dtype` is not the original bit for bit.

The first form of that comparison refused a right push, as the script's control showed: an adapter that was trained on a residual model's
folder and then converted. Its second half is minus what PiSSA took out, so the start plus that half is accepted too.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_a_start_that_was_taken_out_of_the_base_is_refused_until_it_is_converted`;
`tests/client/test_named_bases.py`, `test_in_the_first_round_another_base_is_refused_and_a_more_precise_one_is_not`.

**Cost.** A push at rank 0 reads two or three small matrices of the base. With curl the node does, so that push needs those pieces to be
readable.

**Still open.** LoRA-GA with the flag reset, and a start that training has outweighed if [too few components](../borrowed-starts.md#after-long-training) can be judged.
