# A read error on `witness.json` stopped a node without naming the file

**Found by:** a model's reading of the code, in a test of the core under load.

**How it showed:** The node ended with a bare "Input/output error", though it starts when the file's bytes are damaged.

**Cause:** Only damage was handled.

**Fix:** It still stops, and now names the file and the ways out. Damaged bytes are a memory that is lost already. A file that cannot be read may be whole, and may be the only
record that the ledger has gone back. A node that started without it would take that ledger, and write over the record. Its service starts it again each second, so a passing error costs only time.

**Test:** `test_a_witness_that_cannot_be_read_stops_the_start_and_is_named` in `tests/store/test_folder.py`.

**Cost:** None.
