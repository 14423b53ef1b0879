# A restore's late request gave up a file of the log, or brought a name back

**Found by:** a model's reading of late requests, and then a test on a real cluster.

**How it showed:** A restore's last request arrived after another loss. It gave up that file too, though a disk might have brought it back. Late lines for a lost file also undid an erasure.

**Cause:** Neither request said what its sender had seen.

**Fix:** One request fills a file and gives up its rest. It names the file by its round, which no other has, and the line up to which its sender has read. If either is out of date, the node answers `stale`, and the restore reads again.

**Test:** `test_a_restores_late_requests_neither_give_a_file_up_nor_bring_a_name_back` in `tests/ops/test_backup_faults.py`.

**Cost:** A client of 0.7.0 names no file, and so gives up none. Backups then fail until a later client repeats the restore.
