Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# An earlier base passed if the pulled one had ever been read, wholly or in part

**Found by:** a model-run test of the clients and of training, as a lead.

**How it showed:** A site pulled at rank 8, 0 and 8, kept the base of rank 0, and was accepted. So was one whose pull came between the loading of two shards.

**Cause:** The workspace kept the set of all bases that were read, and took a read of one file for a read of all.

**Fix:** It keeps, for each file, the digest of the matrices that it held when it was last read.

**Test:** `tests/client/test_loaded_base.py`: `test_a_base_that_was_read_before_the_last_one_must_be_read_again`, and the test of two shards.

**Cost:** A trainer that kept the right base while something read another must load it again, since the two look alike. A start's record has
other fields. The old ones are ignored, so a base that was pulled before the upgrade is not known to have been read.
