# A backup could not be read by the Python that made it

**Found by.** A model-run test of the operator's tools.

**How it showed.** The nodes ran Python 3.13 and the backup job 3.11. One site's name had a Han character of Unicode 15.
The backup exited with 0, and every later check, backup or restore of that folder was refused, for all of its models.

**Cause.** Reading a backup judged each name anew with `str.isprintable`, which knows only its own Python's Unicode. The
same check kept that Python from revoking the site, and `repr` made its log lines differ between the two.

**Fix.** A backup's names are checked only for what would break a key. `check_site_name` takes characters that its
Unicode has not assigned yet, apart from those that never will be. Log lines are compared with all but ASCII escaped.

**Test.** `tests/rounds/test_restoring.py`: `test_a_name_that_only_a_later_python_can_print_spoils_no_backup`.

**Cost.** A name may hold a character that nothing can print yet.
