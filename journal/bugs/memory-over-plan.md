# Finishing a matrix can take more memory than the plan has for it (open)

**Found by:** a model-run test of the arithmetic and the coders.

**How it showed:** a node with `memory_bytes` of 1,100 MiB reached 1,171, with `site_dtype` float32 and updates that moved one row far.
Under `ulimit -d` of 1,400 MiB, a float32 matrix of 4096 x 4096 was accepted, and [its second round failed for ever](stuck-under-data-limit.md).

**Cause:** `finishing_bytes` was fitted to ordinary rounds in bfloat16. These are bytes an entry for 2048 x 2048, with the previous version
included: the worst of three rounds, as address space and as resident memory.

| Checkpoint, starts | Plan | Ordinary | One row moved far | Erased |
|---|---|---|---|---|
| bfloat16, bfloat16 | 22.5 | 28, 18 | 51, 53 | 62, 42 |
| float32, bfloat16 | 32.5 | 30, 20 | 53, 55 | 64, 44 |
| float32, float32 | 32.5 | 61, 40 | 61, 59 | 56, 58 |
| bfloat16, float32 | 22.5 | 59, 38 | 59, 57 | 66, 52 |

Float32 starts have cells of four bytes that all move, and the patch's coder reserves its worst case. A far move takes the fallbacks
of `arithmetic/starts.py`, which make whole float64 temporaries.

**Not fixed.** Planning for the worst case would triple what every model needs, and nodes that merge a model today would refuse it after
an upgrade. The fix that is left to try: run those fallbacks by row blocks, plan by the starts' dtype, and code a patch in pieces.

**Test:** `test_finishing_keeps_to_the_plan_for_float32_starts_and_for_a_far_move` in `tests/rounds/test_workers.py`, which is expected to fail.
