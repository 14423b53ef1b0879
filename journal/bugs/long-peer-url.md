# A job of very many matrices could not ask for its slices

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** A node that merged over 1,800 tiny matrices in one job was turned away by its peers, and the round took 103 s
in place of 4.

**Cause:** A request lists the job's matrices in its URL, and jobs were bounded only in bytes.

**Fix:** A job has at most 256 matrices.

**Test:** `test_a_job_names_its_matrices_within_a_request_line` in `tests/rounds/test_merger_bounds.py`.
