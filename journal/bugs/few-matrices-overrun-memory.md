# A merger read far ahead where sites trained few matrices

**Found by:** a model-run test of many nodes with little memory.

**How it showed:** Sites trained 4 neighbouring matrices of 224. A node of 512 MiB reached 730 as it caught up.

**Cause:** A slice was taken to be the job's share of all matrices, which was 56 times too little.

**Fix:** The share is taken over the matrices that the upload changes, if that is more.

**Test:** `test_the_bytes_of_a_slice_follow_the_matrices_that_its_upload_changes` in `tests/rounds/test_merger_bounds.py`.

The script that found it called the client's internal `discard_published`, which has since gained the model's id as an argument. With only that call
corrected, it passes with and without its trigger: the node's peak is 157 MiB of 512.
