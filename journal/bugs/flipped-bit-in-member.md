# One flipped bit in a ledger member gave wrong weights

**Found by** a model-run test of the ledger and the operator's tools.

**How it showed.** An upload's `examples` read 900 for 100 on one member of three. A node that restarted read it from there, and version 1 was
published with 4 of 12 matrices wrong, by up to 0.86 of the mean update.

**Cause.** Values had no checksum. A result named its uploads and not their weights, so results from two different views passed as one set.

**Fix.** Each fact is [sealed](../sealed-facts.md). A node that meets a broken seal takes in nothing of that batch, and reads the ledger from another
member. A result also names its weights.

**Tests.** `test_any_flipped_bit_in_a_facts_key_or_value_is_noticed` and
`test_results_that_were_made_with_different_weights_are_not_published_together` in `tests/rounds/test_checksums.py`.
`test_a_damaged_fact_is_never_taken_in_and_only_the_admin_is_told_its_key` in `tests/store/test_mirror.py`.

**Cost.** 16 bytes a fact. On SQLite there is no other member, so a damaged fact stops the nodes until a copy is put back.
