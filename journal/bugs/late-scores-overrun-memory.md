# Late scores killed a node

**Found by:** a model-run test of a node's ceilings.

**How it showed.** 2,000 sites scored a version that had expired, after 2,000 others had scored it in time. A node with `memory_bytes` at 1,024 MiB went past 1,400 MiB and died.

**Cause.** To learn the expired version's manifest, each request decoded all of its scores, and kept them while it waited for the thread of reports. A score with no turn or an old one also read the volumes for itself.

**Fix.** Requests that ask at once share one read of the version's rows, as long as no batch has been filed in between. The manifest comes from the first row that names it, whose scores are not decoded. The node's peak is now 140 MiB.

**Test.** The last two tests of `tests/rounds/test_sheets.py`.

**Cost.** None.
