# Packed experts under FSDP2 got no proof at some ranks

**Found by:** a model-run test of transformers' model families.

**How it showed:** With rank 6 in four processes the comparison failed, and the push was refused.

**Cause:** Each process split its shard of A into experts, though a shard may end within one.

**Fix:** A shard is hashed as it is. Only the gathered adapter is split.

**Test:** The trial "fsdp2 that cuts an expert's rows".

**Cost:** A sharded checkpoint with experts that 0.7.0 saved resumes without proof, in the round of the site's upgrade.
