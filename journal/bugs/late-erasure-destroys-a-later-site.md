# A late erasure destroyed a site that was enrolled later

- **Found by** a model-run test of the clients' record, under load.
- **How it showed.** An erasure of a name that the model did not list waited at a paused node, and its repeat was acknowledged. A site of that name was enrolled and pushed. The node woke and erased it, with its upload and scores.
- **Cause.** `erase_site` answered "nothing to do", and cleaned a deleted model's log, without leaving an outcome. It also chose its path before it looked for one, so the twin of any erasure could reach the log of a model that was deleted later.
- **Fix.** Every erasure is decided in one write with an outcome, even where there is no model (`rounds/identity/erasure_requests.py`). Its last write leaves a second outcome, after which no attempt marks a token or the log. An erasure that is older than the site's enrolment is `stale`, even if it had no answer.
- **The same mistake elsewhere.** An enrolment that was refused because an erasure still held the name could land once the erasure ended. The second outcome makes it stale.
- **Cost.** An erasure with nothing to do takes two writes. One that races with a change to the site's enrolment is `stale`, which the Python client repeats by itself.
- **Tests.** `tests/ops/test_twins.py`, and `test_the_end_of_an_erasure_bars_its_twin_and_an_enrolment_that_was_refused_during_it`.
