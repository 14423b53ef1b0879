# The best version when no site has scored two

Under `--sample`, sites take turns, so two versions often share no site. They are then compared by the means of different sites, and the draw can decide.

No rule can always be right. If site x gives version 0 a loss of 1 and site y gives version 1 one of 4.9, then either y has harder records and the model improved,
or the sites are alike and it collapsed. The scores are the same. Estimating each site's hardness from other versions needs a site that scored two kept ones, which is what is missing.

We tried for a better guess. `code/sampled_best.py` runs 60 versions, with sites whose losses have a spread of 0.3, while the model gains about 0.9.
It gives the mean loss of the chosen version above the true best's, for samples of 3 and 30. An *error* is the standard error of the two means' difference.

| Without a common site, prefer | Improves | Overfits | Collapses |
|---|---|---|---|
| The better mean | 0.048, 0.017 | 0.033, 0.011 | 0.057, 0.023 |
| The older | 0.948, 0.948 | 0.831, 0.831 | 0.858, 0.858 |
| The newer | 0, 0 | 0.127, 0.127 | 1.910, 1.910 |
| The newer, within 1 error | 0.005, 0.002 | 0.112, 0.100 | 0.008, 0.003 |
| The newer, within 2 errors | 0, 0 | 0.126, 0.126 | 0.001, 0 |
| The older, within 2 errors | 0.163, 0.080 | 0.105, 0.052 | 0.177, 0.086 |

We expected "the newer, within 2 errors" to win. It follows a slow decline to the end, one small step at a time, and a larger sample does not help.
That decline is what `--best` is for. The better mean has the smallest worst case, so it stays. `scores request` gets the missing scores.
`test_the_draw_does_not_choose_the_best_version` is expected to fail.
