# `recover` ended at a stall of the new ledger

**Found by:** a run of the whole suite under load, once.

**How it showed:** The command exited with 4, "it stopped serving during the call", and had to be run again.

**Cause:** The ledger's client repeats no write whose effect is unknown, and the filling did not either. The message fits only such a write; the stall itself was not repeated.

**Fix:** Each write is guarded, so it is repeated. If the guard then fails, a key that only this recovery writes shows whether the first try landed.

**Test:** `tests/recovery/test_filling.py`.

**Cost:** Without a quorum, the command tries for up to 105 s.
