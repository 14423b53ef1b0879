# Sites from kits scored nothing, and other stumbles of a walk from CSV to a served model

A tester who had not written these parts took a classifier and a chat model from CSV exports to a server, on three sites that were set up from kits.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| No site scored a version, so `--best`, `--plateau` and `scores request` did nothing | The kit's page held no records out, and its unit and the image gave no `--held-out` | They do, and `check` tests that file too | `train/test_kit.py` |
| A blocked site exited at the programme's end, in spite of `--stay` | It goes back once to score the last version, meets the same refusal, and took that for final | With `--stay`, such a refusal in an ended programme leads to the wait | `train/test_kit.py` |
| The model card counted a discarded round as part of the weights | The status lists as rollbacks only those that undo a published version | The status also lists the discarded rounds | `train/test_central_test.py` |
| `evaluate --export` refused a base's name on the Hub, by which the model had been created | It took only a folder | It finds the base as `model create` does | `train/test_central_test.py` |
| `evaluate --export` scored an adapter on a base of another architecture, whose weights transformers drew at random | Mismatched sizes are allowed, for a classifier's new head | The two configs must agree on the type and the sizes. A namesake of the same shape still passed, so the export now holds the model's origin, with each adapted matrix's norm and the digests of the frozen tensors | `train/test_central_test.py` |
| `--best f1` asked which way is better | The list of known metrics was older than classifiers | It has `accuracy` and `f1` | `ops/test_scores.py` |
| curl could set a bad value, and a rank that is too large if it was written as text | Only the admin's client judged values | The node judges them, in `rounds/recipe.py` | `ops/test_steering.py` |
| `model create --like` then refused a bad value that an earlier release had stored, and did not say where it came from | Only the node judged the copied settings | The client names the model and the way out | `ops/test_recipe.py` |
| `simulate` crashed as it wrote its results | The decay's settings are unset by default, which JSON cannot say | They are written as null | `train/test_simulate.py` |

These held: names of sites with quotes, `$(...)` and `%` in a kit; a pause, a request, the programme's end and a take-over in turn, under torchrun and under `--hours`;
and `--close-at all`, with and without a sample, through 520 random pushes, pauses, revocations, erasures, exclusions, withdrawals and discards.

The independent check marked an admin's abandoned change by a negative number of steps. A node would now refuse that whatever its age, so the check uses a large number instead.
