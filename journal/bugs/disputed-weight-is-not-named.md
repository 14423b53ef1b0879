# A round that waited over a disputed weight named another cause

**Found by:** a model's reading of the rule, during [an attempt to end that wait](../sealed-facts.md#old-facts-are-not-sealed-in-place).

**How it showed:** The publish failed with "the round changed while its manifest was being stored", which is what `status` passes on. That reads as a passing fault, but only a discard ends it.

**Cause:** One error served both conditions.

**Fix:** Results that name different weights have an error of their own, with the command that ends the round.

**Test:** `test_results_that_were_made_with_different_weights_are_not_published_together` in `tests/rounds/test_checksums.py`.
