# Tokens were not compared with a SentencePiece vocabulary

**Found.** The journal admitted it, and a model-run test that rebuilt situations from public bug reports showed it.

**How it showed.** The base had only `tokenizer.model`. A site added a token in a spare row, and was accepted. It had trained on
11 tokens where the export makes 20.

**Cause.** Only vocabularies in JSON or text were read.

**Fix.** Where the base's files cannot decide, transformers loads its tokenizer. Reading the pieces directly is not enough, since
classes such as T5's and XLM-R's number them in their own ways; five such classes were tried, unchanged and with a token added. A
saved SentencePiece model must be the base's, byte for byte. A machine that cannot load the base's tokenizer compares only what
the files show.

**Test.** `tests/train/test_tokenizer.py`, `test_a_vocabulary_that_only_transformers_can_read_is_compared` and
`test_another_sentencepiece_model_is_refused`.

**Cost.** Such a push imports transformers.
