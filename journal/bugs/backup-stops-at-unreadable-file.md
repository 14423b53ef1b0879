# One unreadable file stopped every later backup

**Found by.** A model-run test of backup and restore.

**How it showed.** A bad sector in one blob of the folder failed each run, with no word of which file.

**Cause.** An I/O error was not counted as damage.

**Fix.** Such a file is fetched again. It is replaced only once the new copy is whole, so a passing error loses nothing.
Any other error names the file.

**Test.** `tests/ops/test_backup_faults.py`: `test_a_file_with_a_bad_sector_is_fetched_again`.

**Cost.** Nothing.
