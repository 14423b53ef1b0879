# A fast clock pinned a site's last error

**Found by:** a model-run test of links and clocks.

**How it showed:** A site was out of memory, and `site list` gave an earlier error, which a node that was a day ahead had taken.

**Cause:** Troubles were ordered by two nodes' times of day.

**Fix:** They are ordered by steady ages, as the sightings are. A trouble that the site still reports also outranks an earlier refusal.

**Test:** `test_a_sites_last_trouble_is_not_chosen_by_the_time_of_day` in `tests/rounds/test_fleet.py`.

**Cost:** None.
