# An `Admin` called a new model behind its predecessor

**Found by.** A model-run test of the admin's tools.

**How it showed.** An `Admin` had only closed rounds by number. Someone else deleted the model and created another of
that name, and every `latest` or `export` then raised `behind`.

**Cause.** It remembered the version without the model's id, and took a missing id for the same model.

**Fix.** `Closed` has the id, and a version is remembered only with one.

**Test.** `tests/ops/test_repeats.py`: `test_an_admin_that_only_closed_rounds_goes_on_with_a_model_made_anew`.

**Cost.** Nothing.
