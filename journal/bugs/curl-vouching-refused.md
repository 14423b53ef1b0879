# A form that added `assume_start=true` was refused as its earlier attempt

**Found by.** A model-run test of the fixes to starts.

**How it showed.** A curl push was told to use `--assume-start`. It did as the manual says, and got `refused_before` with the same advice.

**Cause.** Since [refusals hold for every coding](refusal-not-final-across-codings.md), they know an upload by its factors and examples, which vouching does not change.

**Fix.** A refusal notes whether it was over a start that the site had not vouched for. Only such a one is passed, and only by a form that vouches.
Putting `vouched` into the upload's name was simpler, but a late vouched attempt would then have got past a refusal over a cap.

**Test.** `test_a_form_that_was_refused_over_its_start_can_be_vouched_for` in `tests/ops/test_repeated_uploads.py`, and
`test_only_a_form_that_newly_vouches_for_its_start_gets_past_a_refusal` in `tests/rounds/test_final.py`.

**Cost.** A refusal has one more field in the ledger, with a default. A form does not say when it was sent. So if a site vouches first, gets no answer,
and is then refused over its start without vouching, the first form can still count, as in 0.5.0.
