# Rounded uploads were biased in matrices with few rows

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** 120 sites with matrices of 2 x 512 at a tolerance of 0.5 gave a mean update 4.75% too long. The version stated
an error of 0.038 where it was 0.066.

**Cause:** An attempt whose error was over the limit was repeated with finer steps and the same dither, so the second dither was
known to have fallen badly. With few values in B, many first attempts fail.

**Fix:** Each attempt has a seed of its own. That leaves a smaller bias, found by reasoning and not seen in a run: the error of a
product has terms that are linear in one factor's misses, so keeping an attempt by its own error favours misses that shrink the
update. An attempt is now kept only if it would also pass with either factor's misses negated. Those are equally likely, so what
is kept has a mean of zero.

| Matrix, rank, at 0.5 | Before | After | One deviation |
|---|---|---|---|
| 1 x 512, 1 | +9.46% | +0.31% | 0.54% |
| 2 x 512, 2 | +5.41% | +0.37% | 0.38% |
| 8 x 512, 2 | +1.50% | -0.08% | 0.21% |
| 1 x 64, 1 | +8.44% | -0.49% | 0.55% |

Each row is 2,500 adapters through the coder alone. Sending thin matrices exactly was the other option. It needs a threshold,
above which the bias is only smaller.

**Test:** `test_rounding_is_unbiased_where_attempts_often_fail` in `tests/codec/test_upload.py`.

**Cost:** None in bytes: a record of 2 x 512 went from 276 to 262, since fewer run out of attempts. The pinned bytes of a large
matrix are unchanged.
