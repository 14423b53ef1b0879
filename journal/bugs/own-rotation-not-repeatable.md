# An admin's rotation of its own token could not be repeated

**Found by:** a model-run test of the admin's roles.

**How it showed:** By plain HTTP, a repeat with the same key and revision got 401, though the first try had taken effect. If that answer was lost, so was the token.

**Cause:** The repeat carries the token that the first try has ended.

**Fix:** The rotation records a digest of its old token, key and route. A request with that digest is admitted, only to be given its outcome. The first fix inferred this by deriving the new token again, and a model-run test showed that it missed a rotation by `token_hash`. An ended token must not stay a way to its successor if the key is easy to guess, so this holds for five minutes. Whoever had it that shortly before could have rotated it anyway.

**Test:** `test_a_repeated_rotation_of_ones_own_token_gets_its_first_answer` in `tests/ops/test_people.py`.

**Cost:** A later repeat, or one at a node whose clock is that far off, still gets 401.
