# A rotation that stopped halfway could not be repeated

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** A typing error in one `node.toml` stopped `cluster rotate` after it had replaced the CA. The repeat said that
all was rotated, with folders on the old secret and CA.

**Cause:** The file that marks a finished rotation was written first, and the settings were read while they were written.

**Fix:** Every command reads all the settings before it changes anything. A rotation keeps the old CA in a file of its own until
it is done. While that exists, a repeat starts over and the other commands refuse.

**Test:** `test_a_rotation_changes_nothing_for_a_mistyped_file_and_is_finished_by_its_repeat` in `tests/deploy/test_bundle.py`.

**Cost:** None.
