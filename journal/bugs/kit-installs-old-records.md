# The kit's step installed the old records after a refused export

**Found by:** a model-run pilot by the manual.

**How it showed:** A patient opted out, and the new export had one unanswered question. `records` refused it. The step then installed the files that its last run had left in the folder, and ended with 0.

**Cause:** Nothing joined the two commands, and the outputs stayed behind, as a second copy of the patients' records.

**Fix:** The commands are joined by `&&`, and the outputs are removed once they are installed. The page also installs the extra `quantize`, whose option it had recommended without it.

**Test:** `test_a_kit_alone_takes_a_clean_host_through_a_round` in `tests/train/test_kit.py`.
