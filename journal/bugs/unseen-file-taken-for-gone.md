# A file that could not be looked at was taken for gone

**Found by:** a model's reading of the code, in a test of the core under load.

**How it showed:** From Python 3.14, `Path.exists` answers no to any I/O error. With such an error on `stat`, a node took a blob for removed. A ledger member
passed over its recovered data, or went on to vote with the mark that lets its data be deleted. `cluster add` wrote over an operator's settings, and `export` did not look
through the folder that it replaces. On every Python, `os.walk` passed over a folder that it could not list, so `export` and `pull` took it for empty.

**Cause:** These calls hide errors, and each Python hides more of them. `glob` does so from 3.12.

**Fix:** `durable.exists` says no only if the path is not there, and `durable.sync_tree` and `files.listing` no longer pass over a folder. Every call in the source was read.
Those that remain choose a message, or fail safe: a member's log that seems absent is not vouched for, and a recovery from it is refused.

**Test:** `tests/test_unseen_files.py`, which makes `Path.exists` behave as on 3.14.

**Cost:** None.
