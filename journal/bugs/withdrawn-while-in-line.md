# An upload left although its records were removed while it waited in line

**Found by:** a lead from a model-run test of the clients.

**How it showed:** A stand-in for a busy node held an upload before inviting its bytes. The guard would by then have refused them, and they were sent.

**Cause:** The guard ran once for each try, before the request. A node can keep that request waiting for minutes.

**Fix:** If over a second has passed, the guard runs again just before the bytes leave.

**Test:** `test_an_upload_that_waited_in_line_is_guarded_again_before_its_bytes_leave` in `tests/client/test_core.py`.

**Cost:** The file is hashed once more after a wait. A guard that took over 3 s is not repeated within a try, since the node would close a silent connection and the upload might never get through.
