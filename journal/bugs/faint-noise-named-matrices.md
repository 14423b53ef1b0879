# Faint noise passed for none, and the proof named the matrices that no record had reached

**Found by:** [the fix before it](noise-taken-for-momentum.md), which left it open.

**Cause:** The note was made from the gradients before the noise, and was withheld if the move showed noise. Any limit on that has noise under it.

**Fix:** Under an optimizer that may add noise, the gradients are no longer read. A matrix is named if its move keeps to the plane of its start and its first step.
So the note is a function of the noised steps, which differential privacy covers however faint the noise is. A step that draws from torch's generators names nothing at all.

That design had been rejected for two reasons, and each has an answer:

| Objection | Answer |
|---|---|
| Small steps on one batch are straight too, and would hold up a right round | Only an optimizer that comes with a state can coast, so a new one names nothing. If a kept one moves straight, the new gradients are faint beside its momentum or repeat it, and hide no other site's training. |
| It keeps every matrix twice more | The copies are on the host, and only under a kept optimizer that is unknown. |

| Option | Outcome |
|---|---|
| Watch the generators alone | Not enough. Noise from a generator of its own passes. |
| Read the gradients after the step | Not built. It misses noise that is added to the values, or to a copy. |
| Compare each step with a bound on its rounding | Not built. Adam's epsilon bends a path by more than rounding does, and it is one more limit. |

**Test:** `tests/verify/test_optimizers.py` runs a private optimizer with its own generator on two sets of records, and gets the same note. The test of momentum under unknown optimizers now has gradients as large as its momentum.

**Cost:** Under such an optimizer, a matrix whose gradients are under a 500th of its momentum counts as not trained. While some matrix has not moved, each step copies it to the host. That was not timed on a GPU.
A gradient that repeats the momentum counts as none too. With hooked SGD on one batch, up to 9 of a small model's 14 matrices were named at a rate of 2e-5, up to 2 at 2e-4, and none at 2e-3. Changing batches, or AdamW, named none. That is an open bug.

## The other issues of privacy

We looked at each again, and found no fix that keeps right uses working.

| Issue | Why it stays |
|---|---|
| [A backup renews a token](backup-renews-expired-token.md) after a restore | A restored cluster must check what it cannot make. A hash chain for each site would do that in 128 bits, with only its end in the backup. It changes the seal and the snapshot, and renewals that sites hold would need the old way for a lifetime. |
| [A table named `.txt`](table-without-its-suffix.md) | The remaining cases are also lines of prose, byte for byte. To refuse both is to refuse most text with commas. |
| [Momentum as cover](momentum-under-other-optimizers.md) without a proof | The cluster sees one total move. Naming a matrix in doubt by its gradients would bring this leak back. |
