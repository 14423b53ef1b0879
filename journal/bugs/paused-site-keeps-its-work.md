# A paused site sends its work in hand after the resume

**Found by:** model-run tests of training and of sites' identities.

**How it showed:** A site was paused while it trained ahead of its version. Its first upload after the resume took 320 of 400 steps anew, and the other 80 were from before the pause.

**Cause:** `Schedule._bring` treats a site's pause like the model's, so the work is saved and carried. Only a push that is refused as `paused` drops it.

**Open.** Left to try: have the carrier forget its work wherever the site sees its own pause, also after it was down meanwhile.

**Test:** `test_a_paused_site_drops_the_steps_that_it_took_ahead_of_its_version` in `tests/train/test_open_rounds.py`, which is expected to fail.
