# Late work claimed more examples than its site still had

**Found by:** a model-run test of the fixes at sites, which read the changed assertions.

**How it showed:** A Trainer's late round of 100 examples was carried after the data set was cut to 40, and the upload claimed 100. 0.7.0 claimed 40.

**Cause:** [The new rule](../claims.md) took the larger claim, and dropped the bound along with the guess behind it.

**Fix:** The bound is back where it is no guess: a trainer that tells its progress gives all its examples. A loop of its own gives only those that it got through, so there the larger claim stands.

**Test:** That of [the fix which replaced this one](late-work-outlasts-its-records.md).

**Cost:** None.
