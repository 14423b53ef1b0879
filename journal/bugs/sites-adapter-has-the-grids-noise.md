# A site's `export --lora` could be 22% off

**Found by:** [the measurement](../lora-export.md#at-a-site) made when a site got this export.

**How it showed:** With a change of 1.5 units in bfloat16's last place, a site's adapter for the whole change was 22% from the admin's.

**Cause:** A site may read only the rounded weights, and cannot tell their noise from the change.

**Fix:** Before it fetches any weights, the site bounds that noise from the manifest, and refuses the export if it could be over 1% of the change. To make it exact there, a node would have to give out the residual or its factors, which show each round's mean more finely than a pull does.

**Test:** `test_a_site_is_refused_an_adapter_that_the_rounding_could_spoil` in `tests/train/test_lora_export.py` holds the bound against the true error.

**Cost:** With bfloat16 weights most versions are refused, some of them needlessly, and the site must ask the admin. A model made with `--site-dtype float32` is not affected.
