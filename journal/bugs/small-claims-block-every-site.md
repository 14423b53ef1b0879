# After a round of small claims, every site was refused for good

**Found by:** a model-run test of the clients.

**How it showed:** The admin paused early in a round, so three sites of 3,000 records each claimed a few. In the next round, each true claim was refused as dominant. No round could close until the admin set caps.

**Cause:** A round's first claims are judged by the last round, and only an accepted claim could replace that measure.

**Fix:** The ledger already has the refused claims. A claim is accepted once over half of the enrolled sites have claimed at least a hundredth as much in the round. The first rule [was unsound](refused-claims-bear-out-too-much.md). A blocked `train` goes on once its claim would be accepted.

| Option | Outcome |
|---|---|
| Judge a site by its own earlier claims | Not built. It needs a new stored field, and fails if the first round is the short one. |
| Refuse only a site that has held up a round | Not built. Each mistyped claim would then stop a round until the admin acts. |
| Let any second refused site bear a claim out | Not built. Two mistaken sites would outweigh a fleet. |

**Test:** `test_sites_that_have_all_outgrown_the_last_round_get_in` and the two after it in `tests/rounds/test_obstacles.py`, and `test_a_site_trains_again_once_another_has_borne_its_claim_out` in `tests/train/test_unattended.py`.

**Cost:** The sites that were refused first, which can be all, train that round again. A `train` of 0.7.0 does so only at its next retry, 10 minutes later.
If most sites make the same mistake, their claims are accepted, as in a first round. If half or fewer of the enrolled sites have outgrown the last round, they may still need caps.
`test_a_few_sites_that_have_outgrown_the_last_round_get_in` shows that, as an expected failure. The ledger cannot tell two such sites from two with the same typing error.
