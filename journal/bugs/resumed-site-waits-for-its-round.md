# A resumed site and its round wait for each other

**Found by:** a model-run test of sites' identities.

**How it showed:** A push was refused as `paused`. After the resume, `pull --wait` waited for the next version, and the round for that site.

**Cause:** `History.last_taken` takes the last pulled version as done, unless that pull was out of turn. A refusal as `paused` records nothing.

**Open.** Left to try: mark the pull as out of turn at that refusal, and when a wait sees the site paused with no upload in the round.

**Test:** `test_a_site_that_is_resumed_in_the_same_round_waits_for_no_later_one` in `tests/client/test_open_pulls.py`, which is expected to fail.
