Superseded by [short-rounds.md](../short-rounds.md), which has the fix.

# After a round of small claims, every site is refused

**Found by:** a model-run test of the clients.

**How it showed:** The admin paused early in a round, so three sites of 3,000 records each claimed a few. In the next round, each true claim was refused as dominant. No round could close until the admin set caps.

**Cause:** A round's first claims are judged by the last round, and only an accepted claim can replace that measure.

**Still open.** We built two fixes, and took both back. Model-run tests made each publish a wrong weight that had been refused before, which is worse than a wait that names its way out.

| Option | Outcome |
|---|---|
| Judge refused claims by each other, once they are over half as many as the sites that took part lately | Built. Two of five sites claimed 2,000,000 beside three of 100, and were published with 99.99% of the weight. Where four of seven had outgrown a short round, the one that got in left the others refused. |
| Accept a claim once over half of the enrolled sites have claimed a hundredth as much in the round | Built. Two of five claimed 30,000 beside 100, 100 and 300, and got 99% of the weight, since the 300 bore them out. It also did nothing where half or fewer had outgrown the round. |
| Judge a site by its own earlier claims | Not built. It needs a new stored field, and fails if the first round is the short one. |
| Refuse only a site that has held up a round | Not built. Each mistyped claim would then stop a round until the admin acts. |

Both attempts inferred from the claims that a round had been short, and neither asked whether it was. The next should record that fact: a site knows when it has scaled its claim down.

**Test:** `test_sites_that_have_all_outgrown_the_last_round_get_in` and the next in `tests/rounds/test_obstacles.py` are expected to fail. The three after them have claims that a fix must go on refusing.
