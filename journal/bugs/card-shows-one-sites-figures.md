# A model card showed one site's figures

**Found by:** a review of the known limits, and a model-run test of identity.

**How it showed:** A round of one site had that site's examples and loss in the card. So did a round of three in which only one had sent a loss or a score, beside "Sites: 3".

**Cause:** The card showed every mean, however few stood behind it. A report of scores did not say how many did, except for one metric.

**Fix:** The report gives that number for each metric, and the card leaves out whatever rests on fewer than three sites. Of two, each could take its own part away.

**Test:** `tests/client/test_card.py`.

**Cost:** The card of a pilot of one or two sites has no figures. The admin still has them from `model metrics` and `scores report`.
