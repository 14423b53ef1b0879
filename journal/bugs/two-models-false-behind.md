# Two models in one folder shut the younger one's site out

**Found by.** A model-run test of the client.

**How it showed.** A program with a `Site` for each of two models named no folder. One was told that its cluster was
`behind`.

**Cause.** A push wrote its version into whichever history the folder had. A change of model also forgot what the other
had shown and been sent.

**Fix.** Each write names its model's origin. The histories of the other models are kept beside the current one.

**Test.** `tests/client/test_keeping.py`: `test_two_models_in_one_folder_keep_their_own_versions` and
`test_a_model_is_still_known_to_be_behind_after_the_folder_was_used_for_another`.

**Cost.** A small file for each model that a folder was used for.
