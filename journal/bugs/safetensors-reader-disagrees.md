# The safetensors reader disagreed with the library

**Found by.** A model's reading of this journal.

**How it showed.** It took a repeated field and an offset of `-0`. It refused `F4`, `F6_E2M3`, `F6_E3M2`, and a header
over 16 MiB.

**Cause.** JSON decoders keep the last field and drop the sign, and sizes were reckoned in whole bytes.

**Fix.** Each row's spelling is checked, sizes are reckoned in bits, and a base may have the library's 100 MB of header.
An adapter keeps the stated limit of 16 MiB, since a node parses it: that is room for over 100,000 tensors.

**Test.** `tests/checkpoints/test_like_the_library.py`.

**Cost.** Each row of a header is parsed twice.
