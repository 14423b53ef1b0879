# Two refusals were not final

**Found by:** a model-run test of the clients' record.

**How it showed:** A form waited at a paused node. Its repeat was refused as `moved`, or because it stated no start. The first then counted.

**Cause:** `moved` is given for the token, before anything is recorded, and undoing the take-over makes that token work again. And a form's name depends on its start, so one with no start was refused under the wrong name.

**Fix:** A site's return to a model counts as a refusal of all that it has sent there so far. A form is also known by its file and examples, both when it is refused and when it has counted. At first that left the config out, and a model-run test of the fix got the receipt for another `lora_alpha`.

**Test:** `test_a_form_that_states_no_start_is_known_by_its_file` and `test_a_push_that_was_refused_as_moved_does_not_count_once_the_site_is_back` in `tests/client/test_vouched_repeats.py`.

**Cost:** In the round of its return, a site's first form needs `again=N`. So does a refused form whose config was mended. The client adds it by itself.
