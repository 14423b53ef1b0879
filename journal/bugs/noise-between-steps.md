# Noise between steps left a pattern of decay

**Found by:** the fix for [noise from a hook](noise-from-a-hook-undone.md).

**How it showed:** A loop added noise to the weights between steps or in a closure, and pushed no `epsilon`. Only the matrices that its records had reached decayed, so the upload showed which those were.

**Cause:** Only the metric showed such a loop to be private.

**Fix:** A closure that writes to the adapter ends the holding before its step. The verifier sees a write between steps, so a round with one begins again, as it does for `epsilon`.

| Option | Outcome |
|---|---|
| Add the undone steps back once noise shows | Not built. It is exact only if the noise follows the first step. |
| Begin every unverified round again | Not built. Momentum would count as cover at all those sites, and one that starts anew for each round would always train twice. |
| Compare the held values between steps | Not built. A switch of version and a cast change them too, and noise after the last step is missed once every matrix is reached. |

The verifier at first stopped following a run that had no proof, and so missed its noise. For a Learner it now goes on summing the weights between steps, at the cost that a verified run has.

**Test:** `tests/train/test_noise_stays.py`. It replaces a test that asked a step to foresee the noise.

**Cost:** A loop that clips or averages its weights between steps is taken for private too, if a step was held back. A step with a closure copies the matrices that have had no gradient once more.
