# The simulator read the real clock

**Found.** One seed of 2,000 sites gave 27.3 s on one machine and 27.8 s on another. Later a case of `test_storms.py` measured 0.531
against its limit of 0.5, once, on a loaded machine.

**How it showed.** Four runs of that case, with one seed and the same code, gave 0.296, 0.302, 0.302 and 0.347.

**Cause.** aiohttp's connector imports `monotonic` by name, so replacing `time.monotonic` did not reach it. It ended an idle connection
after 15 real seconds. A short run never did so, and repeated exactly. A long one, or one on a slow machine, made new connections at moments
that the machine chose, and each costs a simulated loop some time. The nodes' real memory and sets ordered by address were wrong guesses.

**Fix.** The connector gets the virtual clock too. No limit, seed or workload of a test changed. That case now gives 0.3328 every time.

**Test.** `tests/simulation/test_found.py`, `test_an_idle_connection_ends_by_the_virtual_clock`.

**Cost.** None in the product. Simulated connections that are idle for 15 s are now made again, as real ones are.
