Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# An earlier base passed when the card named it otherwise

**Found by:** a model-run test of the clients and of training.

**How it showed:** A base that was kept in memory over a pull was accepted, and the export was off the site's model by 0.28 of its
training, or 5.4 at rank 0. It took a resolved path, a path that YAML folds, transformers' `load_adapter`, or deleting the weights
before a pull at rank 0.

**Cause:** A named folder that no longer existed passed, and the pull had just deleted it. Only one line of the name was read. With
no card nothing was judged. The note of a read went with the deleted file.

**Fix:** Access times now judge every push but one whose base was compared and found right, whatever it names or fails to name. A start's
folder has a digest of its matrices in its name, so a resolved path is judged by that alone. The name is read in all of YAML's styles.

Deleted weights count as read. That alone would refuse a trainer whose reads are not noted in every round. So it holds only if the pull's own
read of a new file is noted, and if the last push did not follow an unread base. A read of `config.json` was no use as a witness, since a push
reads that too.

**Test:** `tests/client/test_loaded_base.py`, from `test_an_earlier_base_is_refused_however_the_card_names_it` on, and
`tests/checkpoints/test_model_card.py`. A test in `test_push.py` read the base only after its push, and now does so before.

**Cost:** A trainer on a read-only mount whose weights were deleted before its first push needs `--assume-start` once. So does one whose
base came from another workspace, if this one's was read earlier.

**Still open:** With no card and no earlier read, the original base passes. `load_adapter` saves the pulled config unchanged, so the files are just those
of a trainer that sees the base through a read-only mount.
