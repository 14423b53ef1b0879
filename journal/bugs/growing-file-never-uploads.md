# A text file that kept growing was never uploaded

**Found by:** a model-run test of the fixes at sites.

**How it showed:** An export appended through a buffer, so the file always ended within a line. `train` threw each round's work away.

**Cause:** The rest of that line [counts as an edit](edit-taken-for-an-append.md), and each new read trained on another half line.

**Fix:** Once a read finds that the last record has been continued, a last line without a line break is left out, with a warning, until it ends or the file is the same at two reads.
Always leaving it out would lose the last record of each file without a final newline.

**Test:** `test_a_line_that_is_being_written_waits_until_it_ends_or_the_file_rests` in `tests/train/test_source.py`.

**Cost:** The training that shows the growth is still thrown away. A last line that was lengthened by hand, without a line break, misses one round.
