# A kept DPOTrainer trained against a model that nobody had made

**Found by:** a model-run test of the clients.

**How it showed:** From round 2 on, its rewards before the first step were not 0. The upload was verified.

**Cause:** A trainer that is made on a zero adapter takes the model with its adapter off as the reference. In later rounds the adapter holds the version's first components, so that model was neither the version nor the original.

**Fix:** While the adapter is off, those components act beside the tail. That also serves a loop's own reference. Packed experts have no place for them, so switching their adapter off is refused once it holds any.

| Option | Outcome |
|---|---|
| The callback adds TRL's frozen copy | Not built. It misses a trainer without the callback, and a loop's own reference. |
| Swap the start's values into the parameters | Not built. Autocast's cache and the undoing of casts both go by those tensors. |
| Add a frozen copy when the adapter is first switched off | Not built. It would be in each checkpoint. |

**Test:** `test_so_it_is_with_an_adapter_that_holds_a_part_of_the_version` in `tests/train/test_learner.py`, and the last test of `tests/train/test_experts.py`.

**Cost:** Each `disable_adapter()` copies an adapter's worth of factors to the device.
