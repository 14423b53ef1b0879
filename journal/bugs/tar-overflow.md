# `pull.tar` was cut where it should have named an overflow

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** With `site_dtype` float16 and a mask constant of -1e9, the model was created though no site could pull it.
`pull.tar` answered 200 and was cut.

**Cause:** Values are converted as they are sent, after the headers.

**Fix:** Such a model is refused as it is created, by the tensor's name.

Still open: a matrix that later rounds take beyond float16 cuts the archive in the same way. The client's pull names it. To know
before the headers, each result would have to note its largest weight at every rank.

**Test:** `test_a_model_that_no_site_could_pull_is_not_created` in `tests/ops/test_answers.py`. The open case is the expected
failure beside it.
