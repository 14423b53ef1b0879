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
