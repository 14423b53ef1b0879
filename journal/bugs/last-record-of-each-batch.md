# After one edit, `train` left out the last record of every later batch

**Found by:** a model-run test of [the fix for growing files](growing-file-never-uploads.md), which caused it.

**How it showed:** A file had no final newline, and its last record was once lengthened. From then on, the last record of each batch that replaced it was called half written, and was never trained.

**Cause:** Any change of the file counted as more growth.

**Fix:** It still grows only if it begins with the records that were taken from it.

**Test:** `test_a_new_batch_keeps_its_last_line_though_the_one_before_had_grown` in `tests/train/test_source.py`.
