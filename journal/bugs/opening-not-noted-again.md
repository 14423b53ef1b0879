# A note of a round's opening that could not be saved was not tried again

**Found by:** a model's reading, in a test of the core.

**How it showed:** In the simulator, one write error left a node without `openings.json` for that round. After an outage of all nodes it would have gone by the ledger's time,
which another node's clock had stamped.

**Cause:** `keep_openings` counted the note as saved before it saved it.

**Fix:** It does so afterwards, so a failed save is repeated each second.

**Test:** `test_a_note_of_an_opening_that_could_not_be_saved_is_saved_later`, in `tests/simulation/test_clocks.py`.

**Cost:** None.
