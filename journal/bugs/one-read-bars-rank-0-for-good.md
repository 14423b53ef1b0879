# One read of the base on the host has every later push from a read-only mount refused

**Found by:** A model-run test of the changes to a site's client, before their release.

**How it showed:** A trainer saw the workspace through a read-only mount. After one `sha256sum` of the base on the host, each
later round's push needed `--assume-start`.

**Cause:** The files then look as they do when a trainer keeps that first base in memory, which must be refused in every later
round.

**Fix:** Open. The refusal now names the mount. Counting only a read of the base just before would let the stale trainer through
from its third round, so that was not done. Forgetting the read once a push has been vouched for is left to try. A new workspace
also ends it.

**Test:** `tests/client/test_loaded_base.py::test_one_read_on_the_host_does_not_bar_a_trainer_whose_reads_are_not_noted`, expected
to fail
