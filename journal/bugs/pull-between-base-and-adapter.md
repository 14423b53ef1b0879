# A pull between loading the base and the adapter gave a mixed model

**Found by.** A model-run test that followed up the others' leads.

**How it showed.** A pull in the background ended between the manual's two `from_pretrained` lines. The model was 0.88
of a round's change from both versions, and its push was accepted.

**Cause.** PEFT records the path of the base, and that is the same for every version.

**Fix.** The push is refused if the adapter was read and the base was not. See [which base was
loaded](../which-base-was-loaded.md).

**Test.** `tests/client/test_loaded_base.py`.

**Cost.** A pull hashes the matrices that it writes. Without access times the mistake is seen only if one process pulls and pushes.
