# After a short round, every update was an outlier for good

**Found by:** a model-run test of the clients.

**How it showed:** Under `--refuse-outliers`, the admin paused early in a round, and three sites pushed two or three steps each. In the next round every ordinary update was refused, so no round could close.

**Cause:** A round's first uploads are judged by the last round's norms, however few steps those came from.

**Fix:** The claims show that a round was short. Once over half of the enrolled sites have been refused in a round, each of its first three updates may be larger by the square of its claim's growth, which covers a warm-up too.
Growth is measured from the site's own last claim, or the median if that is larger. For a site that missed the last round, it is measured from that round's total.

| Option | Outcome |
|---|---|
| Judge refused sites by each other, as [for claims](small-claims-block-every-site.md) | Not built. A learning rate that is wrong for all sites would get through, and the ledger keeps no refused norm. |
| Allow for a grown claim at once | Built and tightened. No site trained twice, but one site's own claim could let its bad update in. |
| Keep the norms from before a short round | Not built. It fails if the first round is the short one. |

**Test:** `test_whole_updates_get_in_after_a_short_round_once_most_sites_were_refused` and the one after it in `tests/rounds/test_report.py`.

**Cost:** The refused sites train again, which `train` does after 10 minutes. A bad update can then get in among the round's first three, if its site's claim has grown enough. Later uploads are judged as before.
The admin must still switch the policy off for a round if the claims hide the short round: where they are constant, or a cap is far below them. The same holds if half or fewer of the enrolled sites are refused, as in a sampled model.
