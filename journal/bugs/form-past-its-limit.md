# One site could fill a node's disk with a form

**Found by:** model-run tests of pull and push, and of the admin's tools.

**How it showed:** A form that was declared as 1 TiB was read on past its limit of 17 MB, if it also had the header
`Exactmerge-Staged` with a small size.

**Cause:** The limit was checked on the staged size, and the form was read from the real body.

**Fix:** On every route, a request with that header and a body of its own is refused. A form cannot be staged, and says so.

**Test:** `test_a_staged_header_does_not_lift_the_limit_of_a_body` in `tests/ops/test_answers.py`.
