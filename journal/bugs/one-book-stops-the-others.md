# One book that could not be bound kept the others in the ledger

**Found by:** a model's reading, and then shown on a real node.

**How it showed:** A restore was cut with 250 rows of one book written. While that model stayed unfinished, no row of a model with a later name left the ledger. Nothing was lost, but the ledger would have grown to its quota.

**Cause:** `keep_bound` stopped at the first failure, and began with the same book each time.

**Fix:** It logs the failure and goes on with the next book.

**Test:** `tests/store/test_binding.py`. It makes up the rows, in place of a snapshot that is taken while scores pour in.
