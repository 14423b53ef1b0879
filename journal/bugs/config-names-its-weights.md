# A config that names its weights' file was not followed

**Found by:** a model-run test of transformers' model families.

**How it showed:** With `transformers_weights` in `config.json`, the model was made from another file than transformers loads, and its export did not
load.

**Cause:** That setting was not read.

**Fix:** It chooses the file or the index. Pulls and exports have it empty, since they have an index of the usual name.

**Test:** `test_a_config_may_name_the_file_of_its_weights` in `tests/train/test_families.py`.

**Cost:** None.
