# Leads that the fixes to the log, restores and scores left without a test

| Lead | Outcome |
|---|---|
| A restore's late empty list gives up a file of the log | [A bug](bugs/late-restore-gives-up-a-file-of-the-log.md), fixed |
| A snapshot that has lost a part of its log heeds no later revocation | [A bug](bugs/restore-overlooks-ended-tokens-in-the-log.md), fixed |
| A refused creation acts once the model is deleted | It stays refused, on a real cluster |
| Late lines from a client of 0.7.0 bring an erased name back | Open, with a test in `tests/ops/test_open_bugs.py`. Such a request does not say how far its sender has read. To refuse it would stop that client's restores. To erase by the two names alone would hit a namesake's lines too. Neither was built |
| `status` and a site's `pull --version best` lag the scores | Open, with a test of the status in the same file. [The fix for exports](bugs/best-lags-the-scores.md) reads all scores for each call, and was not tried for these |
| Two scores of one turn land at two nodes within their lag | Open, with a test on the rules in `tests/rounds/test_scores.py`. Two fixes had already failed: a write for each score outran backups, and a guard on all rows made a third of 99 sites lose their race |
