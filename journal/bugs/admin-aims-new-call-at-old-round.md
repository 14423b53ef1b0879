# An `Admin` aimed a new call at an old round

**Found by.** A model-run test of the admin's tools.

**How it showed.** A call lost its answer in round 1 and was not repeated. In round 4, the exclusion of another site was
called too late, and `discard_round()` returned success while the round kept all its uploads.

**Cause.** The round of an unanswered call was kept by action and model alone, and for ever.

**Fix.** It is kept by the call's arguments too, and with the model's id. The same call is taken for a repeat only while
that is plausible. If the model is another, a further round has been published, or this `Admin` has seen the publish and
the next round has uploads, it raises `unknown` and changes nothing. Taking it for a new call there would let a slow
retry discard a good round.

**Test.** `tests/ops/test_repeats.py`: `test_an_exclusion_of_another_site_is_no_repeat` and
`test_a_discard_that_may_or_may_not_be_a_repeat_does_not_report_success`.

**Cost.** One more read for a repeat. A very late repeat must name its round.
