Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A quantized copy of an old base passed in every round

**Found by.** A model-run test of the clients and connectors.

**How it showed.** A QLoRA site quantized the base once and loaded that folder ever after. Round 3 began at version 0's loss, and was
accepted.

**Cause.** A named folder passed if none of its matrices could be compared.

**Fix.** Such a folder is refused if all its weights are older than the workspace's first pull of this version at this rank. The first pull,
and not the files' time, so that a job which restarts and pulls again keeps its copy.

A copy that is quantized anew from a stale source is young, so its codes are compared too (`checkpoints/quantized.py`). Dequantizing would need
each format's scales, and its noise is ten times a round's change or more. But rounding keeps the order of neighbours in a row, whatever the scale. The copy is refused
if the pairs that it orders against the start are mostly in the original's order, by five deviations. Refusing any such pair would be sharper, and
would refuse every copy that was tuned as it was quantized. Pairs within two units of each other have no say, since an export is as good a source.

A 768 x 768 matrix of DistilGPT2 was given ten random updates of rank 16, and quantized to NF4 and int8 by bitsandbytes, to float8, and to 3, 4 and 8 bits by MLX.
A cell has how many of the six are refused, for a start in bfloat16 and in float32. All passed before. Columns are a round's share of the norm.

| Quantized from | 0.1% | 0.3% | 1% | 3% | 10% |
|---|---|---|---|---|---|
| WRONG: the original | 0, 6 | 6, 6 | 6, 6 | 6, 6 | 6, 6 |
| WRONG: five versions back | 0, 4 | 3, 6 | 6, 6 | 6, 6 | 6, 6 |
| WRONG: the version before | 0, 0 | 0, 3 | 3, 6 | 6, 6 | 6, 6 |
| Right: the start, its cast, a float32 export, PiSSA's residual, or the start with 5% of noise | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

GPTQ and AWQ tune and rescale as they round, which reorders neighbours by more than a round does. So `checkpoints/packed.py` unpacks their weights, and those of
compressed-tensors. It divides out each row's and column's scale, and asks how far the rest lies from the start towards the original. The noise is large but averages
out over the matrix. A copy is refused if it is over a tenth of the way back, by five deviations.

Two matrices of DistilGPT2 got ten updates of rank 16 along their real inputs, with and without a part along their own top components. They were quantized by our own
renderings of the two methods, in groups of 128. A cell has the least and the most deviations of the four cases. The libraries' own quantizers were not run; the layouts
follow their source.

| Quantized from | 0.1% | 0.3% | 1% | 3% |
|---|---|---|---|---|
| WRONG: the original, GPTQ or AWQ in 4 bits | 14 to 28 | 23 to 36 | 25 to 37 | 26 to 36 |
| WRONG: two versions back, the same | 3 to 7 | 6 to 14 | 15 to 27 | 18 to 32 |
| WRONG: the original, GPTQ in 2 bits | 2 to 9 | 9 to 20 | 21 to 33 | 25 to 36 |
| Right: the start, at most, in 2 to 4 bits or clipped hard | 1 | -2 | -6 | -11 |

At first the largest weights had a say too. A right copy that was clipped hard then reached 4, since the rounds had grown just those weights.

A copy that cannot be shown right is also refused if nothing has read the base since the pull changed it, though an earlier one was read. That holds for any format.

**Test.** `tests/client/test_named_bases.py`, and `test_quantized.py` and `test_packed.py` in `tests/checkpoints`.

**Cost.** A right copy that was made from another workspace's earlier pull needs `--assume-start`. Each learnt matrix takes up to about 0.2 s of the push, besides its rebuilding.

**Still open.** A young copy passes if [no read tells](../which-base-was-loaded.md) and its source is within about 1% of the start, or in the packed formats within a tenth of
all that was learnt. So does one in GGUF, whose many block formats and tensor names need a library that sites do not have, and one that was rotated.
`test_named_bases.py` has two tests that are expected to fail.
