# `pull.tar` was cut where it should have named an overflow

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** With `site_dtype` float16 and a mask constant of -1e9, the model was created though no site could pull it.
`pull.tar` answered 200 and was cut.

**Cause:** Values are converted as they are sent, after the headers.

**Fix:** Such a model is refused as it is created, by the tensor's name.

A matrix that later rounds take beyond float16 cut the archive in the same way. So before the headers, each matrix now gets a bound on its weights: from
the norms of the original and the head, and from its grid's steps and the width of its cells. Only a start that may overflow is made twice.

Making all starts first would delay the first byte of a 7B model by a minute or more. Noting the largest weight in each result would change the manifest,
and not help versions that are already stored.

**Test:** `test_a_model_that_no_site_could_pull_is_not_created` and `test_an_archive_names_a_matrix_that_rounds_have_taken_beyond_float16` in
`tests/ops/test_answers.py`.

**Cost:** Each matrix's coded grid is read once more, before the first byte.
