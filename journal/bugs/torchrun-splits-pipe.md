# Processes shared a pipe out at random

**Found by.** A model-run test of the training connectors.

**How it showed.** Two processes read 1,329 and 1,672 of 3,000 records, one of them cut in two, and the site claimed
1,672.

**Cause.** Each process made the first reading itself. Only later readings went through the first process.

**Fix.** Every reading does. A lone process still reads before the slow imports.

**Test.** `tests/train/test_taking_part.py`: `test_several_processes_train_on_all_of_a_pipe`.

**Cost.** Under torchrun a bad file is named a few seconds later.
