# A kept DPOTrainer had a wrong reference once the rank had changed

**Found by:** a model-run test of [the earlier fix](adapter-off-is-no-version.md).

**How it showed:** After `learner.rank` was raised, the rewards before a round's first step were 1.19 and 1.36, and not 0. The uploads were verified.

**Cause:** Another shape of adapter gets another `PeftModel` around the same body. The trainer kept the first, which still trains the present adapter. But with the adapter off, it showed the components that it had known when it was replaced.

**Fix:** All these models share one record of the version's components.

**Test:** `test_so_it_is_with_an_adapter_that_holds_a_part_of_the_version` in `tests/train/test_learner.py`.
