# A whole adapter in `adapter_model.pt` was called cut short

**Found by:** a model-run test of the fixes at sites.

**How it showed:** `pull --carry` succeeded and gave that false reason. The other way round, it refused a killed trainer's folder for an `.npz` file under `runs/`.

**Cause:** [An earlier fix](a-log-stops-the-loop.md) knew other formats only by a list of suffixes, and looked for them in `runs/` too.

**Fix:** PEFT writes the config after the weights, so a config without them is never a cut save, and is refused. `runs/` is not searched.

**Test:** `test_an_adapter_in_another_format_is_not_called_cut_short` and `test_nor_do_arrays_among_its_runs` in `tests/client/test_carry.py`.
