# Five rounds of merging and unmerging stopped a right run

**Found by:** a model-run test of careless use.

**How it showed:** In bfloat16, the first step raised `WrongStart`.

**Cause:** PEFT adds the product unrounded and takes it away rounded, so a few entries drift each time. The bound allowed for two times.

**Fix:** The verifier follows that drift for up to 64 times, with the same bound at each. A bound 32 times as wide would have passed earlier bases.

**Test:** The trial "merged and unmerged 20 times first".

**Cost:** None.
