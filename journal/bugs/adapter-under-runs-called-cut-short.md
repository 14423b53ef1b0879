# A folder with a whole adapter under `runs/` was called cut short

**Found by:** a model-run test of the clients.

**How it showed:** A trainer saved to `output/runs/monday`, and `pull --wait --carry output` succeeded with that false reason. The corrected command then waited out the open round.

**Cause:** [An earlier fix](pickled-adapter-called-cut-short.md) stopped searching `runs/`, since logs there may hold arrays.

**Fix:** `runs/` is searched for PEFT's weights file alone. A folder that has one there is refused before the pull changes anything.

**Test:** `test_but_an_adapter_among_its_runs_shows_a_wrong_folder` in `tests/client/test_carry.py`.

**Cost:** A killed trainer's folder is refused too if it keeps an adapter under `runs/`, as it is for one in any other folder but a checkpoint.
