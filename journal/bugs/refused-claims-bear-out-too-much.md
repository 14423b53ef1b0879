# Two wrong claims bore each other out, and right ones did not

**Found by:** a model-run test of the fix for [small claims](small-claims-block-every-site.md), which caused both.

**How it showed:** Two of five sites claimed 2,000,000 beside three of 100, and were published with 99.99% of the weight.
And where four of seven had outgrown a short round, the one that got in left the other three refused, and held the round up as dominant.

**Cause:** The majority was of the sites that took part lately, which left out the refused ones themselves. Only refused claims had a voice, so a site lost its voice as it got in.

**Fix:** The majority is of all sites with a valid token. Each speaks with its claim in this round, refused or counted, and a silent one speaks against.

**Test:** `test_two_newcomers_do_not_bear_each_other_out` and the one after it in `tests/rounds/test_obstacles.py`.

**Cost:** Where half or more of the enrolled sites are idle or not drawn, the rest need caps after a short round. The first site to get in can hold the round up until another has pushed again.
