Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# After a recovery, a restore misjudged the revocations of the history that was given up

**Found by:** a model, while it ran two leads that model-run tests had only read.

**How it showed:** A model was deleted and restored, a site was revoked, and a recovery went back to before the deletion. That token
stayed ended, as it must. But the next restore could go wrong in two ways:

- It ended a token that the site had been given after the recovery.
- If the model was deleted in the chosen copy, it revived a token that the revocation had ended.

**Cause:** Such a revocation ends all tokens from before the model's Nth deletion. The recovery keeps that mark, while the count of
deletions goes back. So a restore did not look as far as N, and a later deletion took N again.

**Fix:** A restore looks at every deletion that a mark names, and a new deletion gets a number above them all. A snapshot
notes each token that is newer than such a mark, as one more digest in its set. So no format changes.

Three other ways were rejected by reading:

| Way | Why not |
|---|---|
| The recovery raises the count | A node that returns with such a mark would no longer end the token |
| A restore skips the marks that the snapshot has | It is given those of later snapshots too |
| A restore skips the numbers that this ledger has skipped | A token that only an older snapshot has would come back |

**Tests:** The last two in `tests/recovery/test_tokens.py`. Without the new number for a deletion, the first of them revives a token.

**Cost:** A snapshot that was taken before this fix has no such notes, so its restore can still end that token. `site rotate` lets the site back in.
