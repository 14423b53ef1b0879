# Plain `train` needed a home that it could enter

**Found by:** a model-run test of the sites' fixes.

**How it showed:** Under an account that may not enter its home, as with systemd's `ProtectHome`, `train` without privacy stopped over "the
privacy budget's second count". 0.7.0 trained.

**Cause:** Since [the machine's count bars a plain run](budget-forgotten-after-restore.md), every run and score reads it, and any error
ended them.

**Fix:** An account that has no home, or may not reach its state folder, has counted no round: it cannot open a budget either. A state
folder that is there and cannot be read still stops the run, since it may hold a count.

**Test:** `tests/train/test_without_home.py`.

**Cost:** A home that is shut after private training is like another machine. Only the folder's mark and the cluster then bar a plain run.
