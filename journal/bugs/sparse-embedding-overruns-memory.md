# A sparsely changed embedding overruns a node's memory

**Found by:** a model-run test of the merge.

**How it showed:** Each of 36 sites changed 0.2% of the rows of an embedding of 16384 x 512. After a restart, a node with `memory_bytes` of 1,300 MiB reached 1,605 MiB. The round was still published.

**Cause:** `Sums._add_records` decodes 16 runs while it holds the last 16, however large they are. The wave counts only coded bytes, and the plan has nothing for decoded records.

**Fix:** An extra is decoded one run at a time, in memory that its job has reserved. Of other matrices, at most eight values are decoded ahead for each coded byte of the wave.
The node now reaches 531 MiB. Until [another fix](float64-stack-outgrows-nodes.md), it was refused as too small.

**Test:** `tests/rounds/test_memory_of_extras.py`. With stand-ins for the decoder and the sum, it counts the bytes that are decoded and not yet added.

**Cost:** One core decodes an extra. The time was not measured.
