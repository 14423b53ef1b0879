# `push_factors` gave Python's own errors for what is no array

**Found by:** a model-run test of the clients and connectors.

**How it showed:** Lists raised AttributeError, and `np.matrix` ValueError or TypeError. Nothing was sent.

**Cause:** The check of the records began with their dtypes, and took the types for granted.

**Fix:** A record, a factor, a scale or a start rank of another type is refused, with the matrix and the type.

**Test:** `test_what_is_not_factors_is_refused_with_its_cause` in `tests/client/test_push.py`.

**Cost:** None.
