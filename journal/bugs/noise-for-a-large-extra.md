# Private training could not draw noise for a large extra

**Found by.** A model-run test of the training connectors, by reading.

**How it showed.** It was not run: the extra must have over 268 million entries.

**Cause.** `ssl.RAND_bytes` takes a C `int`.

**Fix.** The bytes are drawn 8 MiB at a time.

**Test.** `tests/train/test_spending.py`: `test_noise_is_drawn_in_parts_that_openssl_will_give`.

**Cost.** None.
