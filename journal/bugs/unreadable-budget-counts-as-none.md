# A budget that could not be looked at counted as none

**Found by:** a model's reading of the uses of `Path.exists`.

**How it showed:** With a link to itself in the file's place, a plain `train` went on, and a charge passed over the machine's count.
From Python 3.14 any I/O error does the same, and a new budget would then replace the spent one.

**Cause:** `Path.exists` takes such errors for a no.

**Fix:** `durable.exists`, which raises them.

**Test:** the two tests of what `cannot_be_looked_at` in `tests/train/test_spending.py`.
