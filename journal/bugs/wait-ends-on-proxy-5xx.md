# A proxy's 521 ended a wait

**Found by.** A model-run test of the client.

**How it showed.** `pull --wait` exited with 1 when a CDN said that its origin was down.

**Cause.** Only four statuses above 499 were taken to pass.

**Fix.** Every one is, unless a node gave it.

**Test.** `tests/client/test_core.py`: `test_only_a_certain_outcome_is_a_refusal`.

**Cost.** A proxy's lasting 501 or 505 takes the whole patience to report.
