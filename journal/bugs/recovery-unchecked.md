# `--recover` never checked that it had kept the last write

**Found by:** a model-run reading of this journal.

**How it showed:** It did not show. The recovery edits etcd's log, and had never run on etcd 3.6 or 3.7.

**Cause:** Nothing looked at the result. A release that ignored the appended mark, or a database that skipped its log, would have
lost writes in silence.

**Fix:** The forced start writes its own entries where it cuts the log, so the first of them must come after the original's last.
A write must then go through the copy, which fails if its database skips entries. Otherwise nothing is changed.

**Test:** `test_a_recovery_that_would_lose_the_last_write_is_refused` and `test_a_recovery_from_such_a_database_is_refused` in
`tests/ledger/test_waiting.py`.

**Cost:** None.
