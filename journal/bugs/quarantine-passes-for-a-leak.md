# The transport's bound on memory measured the sanitizer's quarantine

**Found by:** CI, once, and traced by a model-run test of the known issues.

**How it showed:** Under the sanitizers, `test_thousands_of_connections_leave_nothing_behind` saw 22 MiB of growth against a bound of 16.

**Cause:** It read the resident memory, which the quarantine of freed blocks moves by up to 31 MiB between two readings. Over 10,000 connections the allocated bytes grew by 45 KiB, so there is no leak.

**Fix:** The test counts allocated bytes, and its bound is now 2 MiB.

**Test:** That one, in `tests/wire/test_transport.py`.
