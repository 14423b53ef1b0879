Superseded by [short-rounds.md](../short-rounds.md), which has the fix.

# After a short round, every update is an outlier

**Found by:** a model-run test of the clients.

**How it showed:** Under `--refuse-outliers`, the admin paused early in a round, and three sites pushed two or three steps each. In the next round every ordinary update was refused, so no round could close.

**Cause:** A round's first uploads are judged by the last round's norms, however few steps those came from.

**Still open,** like [its sibling for claims](small-claims-block-every-site.md). We took our fix back, since it let through what the policy is there to stop.

| Option | Outcome |
|---|---|
| Let an update be larger by the square of its claim's growth | Built. One site's own claim could let its bad update in. |
| The same, only once over half of the enrolled sites were refused in the round | Built. In a model-run test, a hospital that claims 8,000 missed a round of three clinics that claim 100. Then all trained at a wrong rate. The clinics were refused, and the hospital's update, of 281 times the usual size, was published with 96% of the weight. |
| Judge refused sites by each other | Not built. A learning rate that is wrong for all sites would get through, and the ledger keeps no refused norm. |
| Keep the norms from before a short round | Not built. It fails if the first round is the short one. |

**Test:** `test_whole_updates_get_in_after_a_short_round_once_most_sites_were_refused` in `tests/rounds/test_report.py` is expected to fail. The two after it have updates that a fix must go on refusing.
