# A repeated `site import` kept a dead token in its file

**Found by:** a model-run test of the operator's tools, as a lead.

**How it showed:** An import failed after it had written its tokens. The admin added one of those sites with `site add`, and ran the
import again. It exited with 0, and the file still had a token for that site which had never worked. So it did after a rotation.

**Cause:** A site that the cluster knew by name was taken to have the file's token.

**Fix:** A repeat compares the file's tokens with the hashes in force. Those that differ are named and moved to a file beside it.
Deleting them would lose working tokens if the import was pointed at the wrong cluster. Refusing would stop every longer list
after an ordinary rotation.

**Cost:** A run whose file already has tokens reads the facts of a backup, since no other answer has the hashes.

**Test:** `test_a_repeated_import_leaves_no_dead_token_in_its_file` in `tests/ops/test_roster.py`.

**Later:** A model-run test of this fix found that a `FILE.dead` from another model made the import refuse, and ask for another file. A second dead token
of one site also replaced the first. That file now takes any model's tokens, and only gains rows.
See `test_the_file_of_dead_tokens_keeps_those_of_another_model_and_the_same_site`.
