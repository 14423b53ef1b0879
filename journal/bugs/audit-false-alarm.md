# `audit` failed a tensor below float16's least normal number

**Found by.** A model-run test of the arithmetic.

**How it showed.** With a bfloat16 checkpoint and float16 at the sites, a bias of about 1e-6 was 0.39 units off, and the
audit called it a mismatch.

**Cause.** Both the relative and the absolute limit came from the dtype with the larger relative one.

**Fix.** Each is the larger of the two.

**Test.** `tests/ops/test_audit_verdicts.py`: `test_a_tensor_below_the_sites_least_normal_number_is_no_mismatch`.

**Cost.** Nothing.
