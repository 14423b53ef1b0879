# `check` passed adapters that `push` refused as repeats

**Found by:** a model-run test of the clients and connectors.

**How it showed:** It called ok the last upload resumed at rank 0, a copy of last round's adapter, and one that the folder had sent as another site.

**Cause:** Those three are judged only as an upload is sent.

**Fix:** `check` judges them from the workspace's record of its pushes. What the site sent from another folder it cannot know.

**Test:** the last two in `tests/client/test_vouched_repeats.py`.
