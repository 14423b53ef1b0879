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

**Test.** `tests/client/test_named_bases.py` and `tests/checkpoints/test_quantized.py`.

**Cost.** A right copy that was made from another workspace's earlier pull needs `--assume-start`.

**Still open.** A young copy passes if its source is within about 1% of the start, or if it is in GPTQ's, AWQ's or GGUF's format.
