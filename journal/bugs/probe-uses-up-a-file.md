Superseded by [naming a script's own code](../naming-own-code.md).

# The probe read and closed a script's files

**Found by:** a model-run test of the verifier's last fixes.

**How it showed:** A hook that reads a line at each pass got lines 0, 3, 6, 7 and 10, and so trained otherwise with the verifier on. A hook that rotates its log crashed the run with "I/O operation on closed file".

**Cause:** Every file counted as a log, to which a pass only adds lines. The probe's pass moved on in the one file. It closed the other, and then put the closed file back into the script's variable.

**Fix:** Code that gets at an open file is not tried, if the file is only for reading or the code names `read` or `close`. Such a hook is watched in the script's next pass. A patch cannot be watched, so it ends the proof.

**Test:** `test_no_line_of_a_scripts_file_is_used_up` and `test_a_log_is_not_closed_under_the_script`, in `tests/verify/test_harmless.py`. A log that the script itself closes before the save crashed nothing, before or after the fix.

**Still open:** A patch that uses an iterator or a queue is called, and loses items to the probe. `test_no_item_of_a_patchs_iterator_is_used_up` and the test after it are expected to fail.
Ending the proof there would refuse every patch that counts its calls, and perhaps packages of kernels that we cannot run on a CPU.
