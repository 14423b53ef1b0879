# `simulate` scrambled a head of over ten numbered classes

**Found by:** a model-run test of training at a site.

**How it showed:** A checkpoint that was right on every record of twelve classes had an accuracy of 0.25 as `base`.

**Cause:** The records' labels were sorted as text, as 0, 1, 10, 11, 2, and a numbered head takes any names in the order given. The same sorting refused a head whose names were not in alphabetical order, and discarded one if the records lacked a class.

**Fix:** A head is kept as it is if it has every label, by the function that `train` uses. For a new head, numbers are sorted by size.

**Test:** `test_a_simulation_keeps_a_head_that_has_the_labels_and_sorts_numbers_by_size` in `tests/train/test_classifiers.py`.
