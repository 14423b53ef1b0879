# A forgotten node counted towards a quorum of copies

**Found by:** a model's review of the code.

**How it showed:** By reading: a result with one copy could be published after its other holder was forgotten.

**Cause:** `is_durable` counted every listed holder.

**Fix:** It counts only members.

**Test:** `tests/rounds/test_durable.py`.

**Cost:** That publish waits for the repair.
