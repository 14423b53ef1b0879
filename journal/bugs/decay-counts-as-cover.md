# Weight decay hid that one site alone had trained an expert

**Found by:** a model-run test of suspects.

**How it showed:** Three sites trained packed experts with torch's default AdamW. The round was published with no flag, and a site read another's update of 7 of 8 experts to within 0.00%.

**Cause:** Any movement counted as a change, so two sites whose experts had only decayed made up `min_sites`.

**Fix:** `is_only_decayed` tells factors that are their start times a number, entry by entry within the dtype's rounding, or by their norms for a rounded record. Such a matrix is still merged exactly, but is no cover. A threshold on the update's size was rejected, since it depends on each site's learning rate.

**Test:** `test_weight_decay_alone_is_no_cover_for_the_one_site_that_trains_a_matrix` in `tests/ops/test_exposure.py`.

**Cost:** Rounds with rarely routed experts now wait for the admin, as they do without decay. Outside a [`Learner`](momentum-counts-as-cover.md), momentum from an earlier round still counts as a change: it is a sum of the site's own gradients, so a step on other records could give the same factors, and no other site can work it out from the start.
