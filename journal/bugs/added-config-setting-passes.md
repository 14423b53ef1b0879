# A setting that the published config lacks went unseen

**Found.** By a model-run test of the training connectors.

**How it showed.** A tagger's site set `config.is_causal = False`. The push was accepted, and the export labelled 26% of the
tokens otherwise than the site's model.

**Cause.** The comparison walked the published settings only.

**Fix.** It walks both, and a missing setting counts as None. Asking whether any code reads an added setting was dropped, since a
site's own code may.

**Test.** `tests/train/test_config.py`, `test_a_setting_that_the_published_config_lacks_is_refused`.

**Cost.** A note of the site's own in the config is refused too, unless its name starts with an underscore.
