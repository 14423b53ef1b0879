# An orderly stop threw away the uploads under way

**Found by:** a model-run test of overload.

**How it showed:** After SIGTERM a site began at byte 0. After SIGKILL it went on from its 18 MB.

**Cause:** A start was kept for a short list of errors, and a cancelled request was not on it. The same went for a node that stepped aside, and for a second holder that stopped.

**Fix:** A gateway keeps the start unless it is refused or damaged, or a write to it has failed. A second holder keeps its copy's start when it stops.

**Test:** The cases with `stop` in the sweep of `tests/simulation/test_resuming_in_place.py`.
