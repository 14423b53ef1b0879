# An unreadable start blocked a push for good

**Found by:** a model-run test of the store.

**How it showed.** The start of a cut upload gave EIO, or had been deleted. Each push was told to resume after it, and
failed.

**Cause.** A start was dropped only if its bytes were read and found wrong.

**Fix.** The node that fails to read a start offers it no more, so the next attempt goes on from the next longest, or
from 0. Having the client give up after two resumes was set aside: it would not help curl, and on a bad link it would
throw good starts away.

**Test.** `tests/simulation/test_disks.py`: `test_a_start_that_cannot_be_read_does_not_block_a_push`.

**Cost.** One passing read error costs that start.
