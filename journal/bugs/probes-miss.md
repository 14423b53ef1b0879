# A sum outside 1e-6 was trusted

**Found by:** a model-run test of the arithmetic and the coders. The journal had named the risk.

**How it showed:** A bias of three labels, which two sites moved in nearly opposite directions, was 1.21e-6 off. The manifest
stated 2.8e-7, and the audit failed.

**Cause:** Eight random probes estimate the float32 error. For an error of rank one they read under 0.3 of it about once in 2,000
times.

**Fix:** A matrix with a side of 16 or less, whose every error has a low rank, is summed in float64 from the start. That alone
mends only the scene: in a matrix of 40 x 40, sites that share one row of A and cancel in B gave a trusted error of 1.02e-6. A
large error needs terms that cancel, and their size can be measured without chance. So a float32 sum is trusted only if the root
sum of squares of its components is also within three times its norm. Unrelated sites give about 1, and sites that agree give
less.

It remains a pair of estimates and not a proof. A worst-case bound on a float32 sum is over 1e-6 for any real round, and would
send every matrix to float64.

**Test:** `test_sites_that_cancel_where_the_probes_miss_it_are_exact` in `tests/arithmetic/test_accumulate.py`.

**Cost:** One more pass over each batch's factors. Sites that cancel to between a third and about a tenth are now summed twice.

**The case that showed it** left a bias out of the adapter's file while its config trained it. The manual of 0.5.0 allowed that. It is now refused on purpose,
since [a converter drops trained extras that way](converted-pissa-drops-head.md), and the changelog has the upgrade step. The copy sends the unchanged bias, of zeros, which is the same update.
On 2ad6f79 the corrected copy still shows the bug (1.21e-6), and its control passes. With the fix both pass (4.3e-8).
