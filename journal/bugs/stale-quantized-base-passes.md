# A quantized copy of an old base passed in every round

**Found by.** A model-run test of the clients and connectors.

**How it showed.** A QLoRA site quantized the base once and loaded that folder ever after. Round 3 began at version 0's loss, and was
accepted.

**Cause.** A named folder passed if none of its matrices could be compared.

**Fix.** Such a folder is refused if all its weights are older than the workspace's first pull of this version at this rank. The first pull,
and not the files' time, so that a job which restarts and pulls again keeps its copy. Dequantizing was weighed and dropped: it needs a
reader for each of bitsandbytes, GPTQ, AWQ, MLX and GGUF.

**Test.** `tests/client/test_named_bases.py`, `test_a_quantized_copy_must_be_made_after_the_first_pull_of_its_version`.

**Cost.** A right copy that was made from another workspace's earlier pull needs `--assume-start`.

**Still open.** A copy that is quantized anew from a stale source is young, and passes.
