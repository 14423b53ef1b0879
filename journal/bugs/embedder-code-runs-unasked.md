# A site could run its admin's code unawares

**Found by.** A model's reading of this journal.

**How it showed.** It was not run again. sentence-transformers 5.1 runs the code that a local folder's `modules.json`
names. A pull wrote that code with a warning, which a script never reads. A `Learner` with its own `load`, and
`pull.tar`, gave no word at all.

**Cause.** The promise rested on `trust_remote_code`, which only transformers always demands.

**Fix.** An embedder that comes with code is handed out only on the site's word: `--trust-code`, `Site(trust_code=True)`,
or `trust_code=true` in the archive's query. Other models' code needs none, since nothing runs it unasked. Looking at
the installed release was rejected: the folder may be loaded in another environment, or later. Refusing such models at
their creation would not reach those that exist, and would bar ones that work.

**Test.** `tests/train/test_own_code.py`.

**Cost.** Sites of such a model must add the option.
