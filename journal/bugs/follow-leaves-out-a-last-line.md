# `evaluate --follow` left out a last line for good

**Found by:** a model-run test of the fixes at sites.

**How it showed:** A text file had no final line break, and its last note gained some words. Every later version was scored without that note.

**Cause:** The fix for files that are written through a buffer let only a training end a line's wait, and `evaluate` does not train.

**Fix:** A scoring ends it too.

**Test:** `test_a_last_line_that_grew_is_scored_once_the_file_rests` in `tests/train/test_follow.py`.

**Cost:** The first score after the edit still lacks the line, with a warning.
