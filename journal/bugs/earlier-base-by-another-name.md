# An earlier base passes when the card names it otherwise

**Found by:** a model-run test of the clients and of training.

**How it showed:** A base that was kept in memory over a pull was accepted, and the export was off the site's model by 0.28 of its
training, or 5.4 at rank 0. It took a resolved path, a path that YAML folds, transformers' `load_adapter`, or deleting the weights
before a pull at rank 0.

**Cause:** A named folder that no longer exists passes, and the pull has just deleted it. Only one line of the name is read. With
no card nothing is judged. The note of a read goes with the deleted file.

**Fix:** Open, and not yet tried. Refuse a name under the workspace's earlier starts, join folded lines, judge reads without a
name too, and probe once whether the mount notes reads.

**Test:** `test_an_earlier_base_is_refused_however_the_card_names_it` and
`test_an_earlier_base_is_refused_at_rank_0_after_its_weights_were_deleted` in `tests/client/test_loaded_base.py`, expected to
fail.
