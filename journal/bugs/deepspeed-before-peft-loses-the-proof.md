# Importing DeepSpeed before PEFT lost the proof

**Found by:** a model-run test of the verifier's last fixes.

**How it showed:** Under `exactmerge run`, `import deepspeed, peft` warned that the verifier does not work with this release of PEFT.

**Cause:** The import of DeepSpeed's engine loaded the verifier's hooks, which import PEFT. That import then asked the half-loaded hooks to install themselves.

**Fix:** The hook in DeepSpeed waits until PEFT has been imported.

**Test:** `test_deepspeed_may_be_imported_before_or_after_peft` in `tests/verify/test_run.py`, with a stand-in for the engine. DeepSpeed 0.20.4 was run in that order too.

**Not chosen:** Importing PEFT first from DeepSpeed's hook. That loads PEFT into programs that do not use it, and is circular again if a library imports DeepSpeed in the middle of PEFT's import.
