# A fresh adapter hides the site that alone trains the top components

**Found by:** a model-run test of the operator's tools.

**How it showed:** That site was not flagged, and another got its update from two pulls with a cosine of 0.86.

**Cause:** The adapters' ranks are compared, though a fresh one trains none of the head.

**Fix:** The measures keep how many of the head's components an upload trained, and those are compared too. An upload that an earlier release
measured counts as pulled at its rank.

The reverse was missed as well. A site that alone sends a fresh adapter is alone outside the head's rows and columns. Among four sites of rank 16 on
a matrix of 512 x 512, another site took the head's spans out of the step and had that update with a cosine of 0.98. It is now flagged too.

**Test:** `test_a_fresh_adapter_is_no_cover_for_the_site_that_alone_trains_the_top_components` in `tests/client/test_wrong_starts.py`, and
`test_fresh_adapters_and_pulled_ones_are_no_cover_for_each_other` in `tests/rounds/test_exposure.py`.

**Cost:** One more field in entries and receipts, which earlier releases pass over.

**Later:** A model-run test of that fix found its other half: a fresh adapter of rank 16 beside a fresh one of rank 2 was not flagged while others
pulled at rank 16, though its update came out with a cosine of 0.91. The top rank is now also sought among the fresh adapters.
See `test_nor_is_a_fresh_adapter_of_a_lower_rank`.
