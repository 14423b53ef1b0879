# Without a proof, an adapter that stated an earlier start was merged

**Found by:** a model-run reading of the journal, which admitted it.

**How it showed:** Under `allow_unverified`, a fresh adapter of a closed round was accepted from its own workspace, and so was one that named the
original base.

**Cause:** 0.7.0 dropped every test of the files along with the guesses.

**Fix:** `push` and `check` refuse three things that the files state: the base is the original on the hub; it is a folder whose trained weights differ
from the pull's; or the adapter has no stamp and was saved, on the workspace's file system, while that held an earlier version. Access times, sketches
and the statistics of quantized copies stay out.

No whole fix exists, since a right and a wrong adapter can be the same bytes ([signed-starts.md](../signed-starts.md)). A form shows none of the
three.

**Test:** `test_files_without_proof_that_state_an_earlier_start_are_refused` in `tests/client/test_proof.py`.

**Cost:** A push without proof that names a copy of the base reads that copy.

**A fault of the first fix.** It refused a right adapter in a copied workspace, once the folder that it named had pulled again. The tests of upgrades showed that.
A file that has changed since the save is now no evidence.

**Against 0.6.0, refusal by refusal.** These rest on what the files state, had not come back, and now have:

- A name that the card has quoted or folded.
- The resolved path of an earlier version's `base`.
- A copy that cannot be compared, and was written before this version was pulled.
- A copy that differs only in a trained bias.
- A fresh adapter that was saved while the folder held this version at another rank.

These stay out as guesses: access times and opened files, a path that is sought in other directories, a name that only looks like one on the hub or is found in its cache, a save before any pull
of this model that the folder remembers, an earlier pull's scale, and the statistics of draws, PiSSA, LoftQ, quantized copies and redrawn extras.
