# One rule for starts

## The problem

Up to 0.6.0, some 2,100 lines guessed an adapter's start from the saved files, from access times and from what the site had pulled before.
In 72 real trainings, with the wrong ones mostly aimed at the known gaps, 0.6.0 merged 27 of 33 wrong runs and refused four kinds of right one.
Tuning could not close that, since right and wrong adapters can be the same bytes ([signed-starts.md](signed-starts.md)).
The start is now measured in the trainer. This entry is about what a push does with that measurement.

## The rule

A push with proof is accepted. One with proof of another start is refused, whatever is asked. One without proof is refused, unless the site
(`--assume-start`) or the admin (`allow_unverified`) takes it on trust, and then its receipt says so for good.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What happens without proof? | A refusal | A warning. The default would go on merging wrong runs. |
| Who matches the proof with the factors? | Whoever reads the saved files: the client, or the node for a form. The cover carries one bit, and `accept` enforces it. | The node, for packs too. A rounded upload no longer has the values that were hashed. A site that lies could forge the proof as easily as the bit. |
| When is a push refused? | The client refuses before it codes or sends anything. The node refuses a pack at its cover, and a form only after it has looked at the factors. | Refusing first everywhere. That message offers `--assume-start`, which also passes an adapter that did not move, so the graver fault has to be named first. |
| Proof against a stale stamp | The proof wins. A model that is kept in memory saves its first stamp for ever. | The stamp wins. A right run would be refused with no way on. |
| Proof against the signs, and against repeated bytes | The proof wins. That ends the false refusals after very hard training and after a rollback. | Keeping both, for safety. They were the cause of those refusals. |
| A model of an earlier release | Its policy has no `allow_unverified`, and its round no `asks_for_proof`. Together that reads as on. The next round is written with the second field. | A step at a node's start, which a restore would have to repeat. Or on for good, which leaves every existing model with the old wrong results. |
| A form that was refused, after the admin sets the policy | It needs `again=N`, which the refusal names. The Python client finds the number by itself, also in 0.6.0. | Letting the policy lift the refusal. A copy of the first request that a paused node still holds has the same bytes, and would count after its site was told that it never will. |

The rejected options were reasoned about, and not built.

## What it costs

- About 2,150 lines of source went, and 375 came. A pull no longer hashes each matrix that it writes, a gateway reads no older heads, and an
  entry in the ledger has no sketch of a fresh adapter. None of that was timed.
- **An unverified push has less protection than in 0.6.0.** What stays is the stamp, the rank, the scale, no movement, repeats, the bounds, and three statistical
  tests that need no history: the signs, a lost start and a repeated tail. Three old tests showed what now passes under the policy. They were a fresh adapter of a
  closed round, one of the folder's former model, and a checkpoint of 16 rows in all that two rounds had turned too far for its signs to show.
  So does an adapter from PEFT or MLX that names the original base as the one that it was trained on.
  So the policy should be on for as short a time as the upgrade allows.
- An earlier release's admin client cannot read a status, because `Policy` refuses unknown fields in answers too. It is upgraded with the nodes. Sites never read a `Policy`.

## What went wrong

- A form that brought its proof after a refusal got `refused_before`. An upload's `Named` is built in two places, and only one had the new bit.
  A test that runs each case on every route found it.
- The check of the scale was on the list to delete. It stayed, because the stamp states the pulled scale and it needs no history.

## Where the old tests' faults went

`trials` are the real trainings of `tests/verify/cases.py`, by title. `proof` is `tests/client/test_proof.py`. Both use the real default.
The scripts under `code/` that import the guesses run at commit 1e64b1e.

| Old test or script | Fault | Now |
|---|---|---|
| `client/test_loaded_base.py` | An earlier base is kept or loaded, whatever was read | trials: "earlier base, ...", "model kept over rounds, ...", "original base under load_adapter", "as in Flower, ..." |
| The same | A right push from a mount that notes no reads | trials: "no log can be written, ..." |
| `client/test_named_bases.py`, `checkpoints/test_{model_card,quantized,packed}.py`, the hub's names in `client/test_careless.py`, scripts `hub_base_in_another_cache` and `mlx_wrong_start` | A stale or quantized copy of the base, and a true copy | trials: "rank 0: a trainer that never opens work/base", "4-bit copy of a base within 1%", "original base in 8 bits", "GGUF copy ...", "QLoRA, a fresh saved copy". MLX is refused as unverified in `test_careless.py`. Copies in GPTQ, AWQ and compressed-tensors have no trial of their own. |
| `arithmetic/test_draws.py`, the fresh matrix in `test_signs.py`, scripts `one_fresh_matrix` and `only_first_shard_loaded` | Factors drawn anew, in all matrices or in some | trials: "one seed ...", "only the first shard loaded", "rank 1: a layer drawn anew for want of keys", "rank 0: a pulled adapter's checkpoint, ..." |
| The sketch's tests in `test_signs.py` and `client/test_{careless,wrong_starts,vouched_repeats}.py`, script `resumed_at_rank_0` | A resumed checkpoint at rank 0, and the same seed again | trials: "rank 0: old checkpoint, 2 more steps", "rank 0: Trainer resumes an earlier round", "rank 0: longer run from the same seed"; proof: `..._resumed_without_the_verifier_...` |
| The older heads in `arithmetic/test_{ancestry,signs}.py`, rank 1 in `test_careless.py`, last round's checkpoint in `client/test_push.py` | An old checkpoint with few rows, and right training that retraces an undone round | trials: "Trainer resumes an earlier round", "checkpoint whose start is no longer kept, ...", "same training after a rollback past 2 uploads"; proof: the same test, at ranks 1 and 4 |
| `store/test_older_heads.py` | A checkpoint hides behind untrained matrices; a busy or cut-off node skips the comparison with older heads | `test_signs.py`: `test_a_checkpoint_does_not_hide_behind_...`. No check reads an older head now, so none can be skipped |
| Four tests of alpha in `test_wrong_starts.py` | A checkpoint under another scale | trials: "checkpoint resumed under another --alpha", "another --alpha is pulled, ..."; proof: the same test, with alpha |
| Saved before the pull in `test_wrong_starts.py`, the straggler at rank 0 and the former model in `test_push.py`, script `stale_adapter_in_new_folder` | A fresh adapter of another version, rank or model | proof: `test_a_fresh_adapter_of_an_earlier_version_...`, `test_so_is_one_of_the_model_...`, `test_a_proof_holds_only_...` |
| `checkpoints/test_rounded_extras.py`, the norm of ones in `test_wrong_starts.py` | An extra's rounding counts as training | It is now mended, and not refused: `checkpoints/test_cast_extras.py`; proof: `test_an_extra_that_was_loaded_in_16_bits_...`; trials: "extra ..." |
| PiSSA, LoftQ and the hidden Conv1D in `checkpoints/test_unseen_training.py`, script `loftq_in_place` | A borrowed start; a transposed layer | trials: "PiSSA ...", "OLoRA, converted", "LoftQ ...", "square Conv1D among Linears" |

An independent reading, of the old tests' names against the new tests' code, found the pairs as strict under the default policy, with two exceptions.
Stale copies in GPTQ, AWQ and compressed-tensors have no test. A stale GGUF copy is now only unverified, so it passes under `allow_unverified`.
A base that is stale only in its biases, and a 4-bit copy that is stale in one matrix, have no trial either, but each was stopped when we tried it.
