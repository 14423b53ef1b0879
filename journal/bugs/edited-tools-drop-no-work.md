# An edit of a chat's tools dropped no work

**Found by:** a model-run test of the clients, by reading.

**How it showed:** Steps on a conversation were still sent after text had been taken out of its `tools`.

**Cause:** A record was known by its messages and marks alone.

**Fix:** Its tools count too.

**Test:** `test_an_edit_of_a_chats_tools_is_an_edit_of_the_record` in `tests/train/test_source.py`.

**Cost:** None.
