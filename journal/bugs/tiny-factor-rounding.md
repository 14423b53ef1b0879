# A component with tiny values was dropped by the rounding

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** With a B of 1e-24 in one component, beside a large A, the receipt stated 0.095 and the merged update was 0.68
off.

**Cause:** The coder's Gram matrices are float32 sums, in which such squares are zero. The component got no bits, and its miss was
measured as nothing.

**Fix:** `change._unseen` bounds what underflow can hide, from each factor's length and the other's size. A matrix is rounded only
if that is under 1e-4 of the squared error allowed. A floor on each component's peak was considered, and would miss a tiny start,
or tiny noise beside a huge partner.

**Test:** `test_components_whose_squares_underflow_are_within_the_tolerance` in `tests/codec/test_upload.py`.

**Cost:** Such matrices are sent exactly.
