# A late note of a backup replaced that of a later snapshot

- **Found by** a model's reading of every admin route for delayed attempts.
- **How it showed.** In a test of the rule alone: after a delayed `POST /v1/backup/done`, the cluster took an earlier snapshot for the last one. It would then miss the loss of the later one.
- **Cause.** `note_last` stored whichever note came last.
- **Fix.** It keeps the later snapshot, unless that is reported lost or is dated in the future. Ids have whole seconds, so two of one second are still taken in order of arrival.
- **Test.** `tests/rounds/test_last_snapshot.py`.
