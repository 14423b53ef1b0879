# One bad sector killed every pull with SIGBUS

**Found by.** A model-run test of the client.

**How it showed.** A sector under a piece gave EIO. Each pull died with no message, and the piece was never deleted.

**Cause.** Large pieces and kept uploads were mapped, and a page that cannot be read is a signal.

**Fix.** They are read. `MADV_POPULATE_READ` would give an error too, but only from Linux 5.14, and a page can be
dropped and read again afterwards.

**Test.** `tests/client/test_outages.py`: `test_no_piece_or_upload_is_mapped`.

**Cost.** A pull copies each original matrix and grid once more in memory.
