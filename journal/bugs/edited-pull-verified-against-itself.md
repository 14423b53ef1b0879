# A pull that was edited on disk passed for the start

**Found by:** a model-run test of known bugs and leads.

**How it showed:** A site added YaRN to `work/base/config.json`, and its run was verified and merged. The export's logits were 48% off. Other
embeddings, saved over the base or written through a map from before the pull, left them 141% off.

**Cause:** The verifier compared the model with the files, and the pull had recorded only 4 KiB of each tensor that rounds change.

**Fix:** A pull and `pull.tar` record a hash of every tensor, and of every other file but `generation_config.json`. The verifier uses nothing that
fails its hash. The samples stay, since a pull that an earlier release wrote has nothing else, and its verifier reads nothing else.

**Test:** `test_a_pull_that_was_edited_on_disk_is_not_the_start` in `tests/verify/test_matching.py`. For an archive, the trials "pull.tar: the config
is edited" and "pull.tar: other embeddings ...".

**Cost:** A pull reads what it has written once more, and the first step hashes it again. A harmless edit of the pulled config or tokenizer ends the
proof too, so such settings go to `from_pretrained`.
