# Another model took over an upload that 0.5.0 had kept

**Found.** By a model-run test of the fixes to the site's client.

**How it showed.** After a push by 0.5.0 and an upgrade, `wait` ran twice in the folder with another model's token. The spare
copy was gone, so when the cluster lost its own copies the round waited.

**Cause.** The files of 0.5.0 name no model, and went to the model that the folder was last used for. The first mistaken call
made that the other model. The second gave it the files, and it deleted them as published.

**Fix.** They go to the model whose start the folder holds. A Learner's folder holds none, so there they are given away only if
the folder has never served a second model.

**Test.** `tests/client/test_keeping.py`, `test_another_model_never_sweeps_an_upload_that_an_earlier_release_kept`.

**Cost.** Each answer of the cluster reads the start's record. In a folder with no pull that has served two models, a file of
0.5.0 can still be resent, but stays after its round is published.
