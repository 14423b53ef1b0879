# One flipped bit in a ledger member gave wrong weights

**Found by** a model-run test of the ledger and the operator's tools.

**How it showed.** An upload's `examples` read 900 for 100 on one member of three. A node that restarted read it from there, and version 1 was
published with 4 of 12 matrices wrong, by up to 0.86 of the mean update.

**Cause.** Values had no checksum. A result named its uploads and not their weights, so results from two different views passed as one set.

**Fix.** Each fact is [sealed](../sealed-facts.md). A node that meets a broken seal takes in nothing of that batch, and reads the ledger from another
member. A result also names its weights.

**Tests.** `tests/rounds/test_seals.py`, and the damaged fact in `tests/store/test_mirror.py`.

**Cost.** 16 bytes a fact. On SQLite there is no other member, so a damaged fact stops the nodes until a copy is put back.
