Superseded in part by [receipts for a model's life](receipts.md), which mend the refusal that an unreadable version hid.

# Leads on scores and the dashboard

[Other leads on scores](leads-of-identity.md) were tried before these.

| Lead | Outcome |
|---|---|
| The dashboard's eleven faults of 0.7.0 | Faults 2 to 11 have tests in `tests/ops/test_dashboard_telling.py`, which pass in Chromium. The first, on who got worse, was the node's, and is tested in `tests/ops/test_scores.py` |
| The page omits more of what `status` says | [A bug](bugs/dashboard-overstates-the-best.md) |
| A report that fails misleads the page | [Two bugs](bugs/dashboard-failed-score-report.md) |
| A prompt ends with text that training lacks | [A bug](bugs/exact-match-asks-in-another-form.md). With R1's template, the fix first seemed to fail. Our tiny tokenizer lacked its end token. With that replaced, the score went from 0 to 1 |
| An erasure takes flags from other sites | Mended earlier. We ran its test |
| "Counted in 5 of 0" after an undone take-over | [Mended earlier](bugs/late-takeover.md). Only read |
| The README's figures for `simulate` depend on the machine | Not tried |
| A moving bar puts off the plateau | [A bug](bugs/moving-bar-puts-off-the-end.md) |
| Unpinning lets a version expire that decides the best | No. The test of two retentions now also pins and unpins at random, with the collector ahead of the ranker. Its 30 such cases pass |
| One of 19,000 scores got another answer than 204 | A plain run had none. With the node paused for 6 s, ten got 503: four as `no_quorum`, and six were told to send again, as [after any such absence](bugs/scores-with-one-turn.md). The first run's answer is not on record, so that it stalled too is a guess |
| An audit passes with a damaged copy on a disk | [A bug](bugs/audit-passes-a-disowned-copy.md) |
| A rotation at the old model, after the heir's deletion | A restore of the heir leaves only the new token, on the same cluster and on a rebuilt one. It now has a test. A recovery [had a bug there](bugs/token-of-a-deleted-heir-returns.md) |
| An adapter of extras alone breaks the search for its receipt | No. It is refused as empty before that |
| That search pushes real refusals out of the list | Not since [it records nothing](bugs/earlier-form-refused.md). After eight rounds, one refused push left one line |
| An old pinned version that cannot be read hides a push's refusal | Yes, for an adapter without a stamp: `push` says that the file cannot be read. That file has the round's receipts, so nobody can tell whether the adapter counted there, and we left it so. Once the version was unpinned, the refusal came at once. It is an expected failure in `tests/ops/test_open_bugs.py` |
| The cluster's `status` waits for each model in turn | [A bug](bugs/ranking-outlasts-the-dashboard.md), by reading. After the fix, the first status of a restarted cluster named the best of 40 models in 0.2 s |
| The shipped nginx serves an old best version | No. Four scores in a row each changed what `pull --version best` got |
| Erasures and lifetimes, among rotations, take-overs and restores, end or revive the wrong token | Not in 20 random walks of about 25 steps. They had no recovery and no new cluster, and no token was old enough to expire |
