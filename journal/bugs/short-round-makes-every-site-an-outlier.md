# After a short round, every update was an outlier for good

**Found by:** a model-run test of the clients.

**How it showed:** Under `--refuse-outliers`, the admin paused early in a round, and three sites pushed two or three steps each. In the next round every ordinary update was refused, so no round could close.

**Cause:** A round's first uploads are judged by the last round's norms, however few steps those came from.

**Fix:** The claims show that a round was short. Until a round has three uploads, an update may be larger by the square of its claim's growth, which covers a warm-up too.
Growth is measured from the site's own last claim, or the median if that is larger. For a site that missed the last round, it is measured from that round's total. No site trains twice.

| Option | Outcome |
|---|---|
| Judge refused sites by each other, as [for claims](small-claims-block-every-site.md) | Not built. A learning rate that is wrong for all sites would get through, and the ledger keeps no refused norm. |
| Keep the norms from before a short round | Not built. It fails if the first round is the short one. |

**Test:** `test_whole_updates_are_no_outliers_beside_a_round_that_was_cut_short` and the one after it in `tests/rounds/test_report.py`.

**Cost:** A bad update gets in among a round's first three if its site's claim has grown enough. Later uploads are judged as before.
The admin must still switch the policy off for a round if the claims hide the short round: where they are constant, or a cap is far below them, or a sampled model draws none of its many sites again.
