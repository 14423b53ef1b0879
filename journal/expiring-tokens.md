# Tokens that expire and renew themselves

## The problem

A token in an old e-mail, or on the disk of a clinic that closed, worked for ever. Expiry alone would have the admin hand 6,229 clinics a new
token each month. So tokens must renew unattended, and a renewal must never lock an honest site out.

## Options

They were compared on paper, and only the last was built.

| | A new random token each time | The next token derived from the last | The ledger's expiry moves on | A sealed renewal after the token |
|---|---|---|---|---|
| A lost answer, or a kill | needs two phases | safe | safe | safe |
| Two machines with one token | the second is locked out | safe if both call in each period | safe | safe |
| A restore | the ledger has a token that the site gave up | the same, unless sites keep the whole chain | every token may look expired | safe, since the key is in the backup |
| Ended tokens, with weekly renewals at 6,229 sites | 324,000 a year | none | none | none |
| The copy in the e-mail | ends | ends | works while the site does | ends |
| A thief who renews | is noticed, since the site is locked out | is not noticed | is not noticed | is not noticed |

The last row is the price. Noticing a thief is the same event as locking out a second honest machine, or a site that was restored from its own backup.

## The design

A renewal is two times and an HMAC over them and the token's hash, under a key of the model's. The token stays the site's identity, so revocation,
ended tokens, staged bodies and the accept's guard are unchanged, and a revocation ends every renewal. A request costs one more HMAC, 7 µs with its parsing, if the model has a
lifetime, and no ledger write or round trip. At first, whoever had both a backup and an expired token could forge a renewal.

We kept that for a release. Signing renewals, with only the public key in a backup, would end it. But each restore would then need a new key, and a second restore of the same
snapshot would lock out every site that had renewed since the first. The forgery takes two separate leaks, a revocation ends it, and a backup can be encrypted.

A later review proposed to leave the key out of snapshots, and to let a restore keep each token's last known end. But a seal is symmetric: whatever lets a restored
cluster check a renewal also lets its reader make one. Without the key, the restored cluster can only take the bare token, so every restore would revive the copy in the
e-mail, for anyone and with no second leak. And a snapshot that is older than a lifetime would shut every site out. A signature does not fit the 128 bits that
0.7.0's sites keep. Both arguments missed that only a restored cluster has to trust the backup's key. So a seal now has [two halves](bugs/backup-renews-expired-token.md).

- A token is renewed when an eighth to a quarter of its life has passed, by its hash. Of 6,229 sites that were enrolled together with 32 days, a quarter renew on each of four days.
- The ledger notes a renewal only when a site shows it. Noting it when it is sent would list a client that ignores renewals as safe.
- That note has a key of its own. In the enrolment, each would have failed the guard of a close and thrown away the round's tally.
  A node writes at most 100 a second, in one transaction, so a fleet that returns from an outage makes no rush.
- Switching expiry on writes one time before which nothing expires, and not 6,229 enrolments.
