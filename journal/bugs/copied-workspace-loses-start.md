# A cut pull left a copied workspace with no start

**Found by.** A model-run test of the client.

**How it showed.** In a workspace that was copied with its links followed, a pull that an outage cut left neither `base`
nor `adapter`.

**Cause.** Real folders under those names were moved aside before the download.

**Fix.** They move once the new start is durable. Each becomes a link to the old start first, and then the one link
switches. Linking them straight to the new start would have let a kill pair a new base with an old adapter.

**Test.** `tests/client/test_keeping.py`: `test_a_cut_pull_leaves_a_copied_workspace_its_start`.

**Cost.** A link cannot replace a folder in one call on every file system. So in that first pull a kill between two
neighbouring system calls can leave a name missing. No file is lost, and the next pull mends it.
