# Encrypted backups, and backups in a bucket

## The problem

A trial as an operator found that a backup named every site and held their uploads in the clear, and that `--out s3://bucket/x` wrote a local folder named `s3:`.
[Snapshots](backup-snapshots.md) had already brought a backup's needs down to four calls: put, get, list and delete. So a bucket is a second store, and
encryption is a store that wraps either. The options were weighed by reasoning, and only the chosen ones were built.

## Contents

| Option | Verdict |
|---|---|
| The bucket's own encryption | Whoever can read the bucket still reads everything, and it does nothing for a folder |
| age, with a public key | A host that can write and not read is attractive. But a run reads the earlier snapshots and the names, so it needs the secret key anyway |
| One AES-GCM call for each object | We would have to choose the nonces and the framing ourselves |
| Tink's streaming encryption | Sound, but a further native dependency |
| Cobblestone-256, from `cryptography` | Chosen. It is C2SP's chunked encryption with AES-256-GCM, and needs only a newer release of a library that we had. It adds 72 bytes and 0.1% |

The object's name is the context, so one object cannot stand in for another. An object's size follows from its stored size, so a run with nothing new still reads no blob.

## Names

A blob's name has its hash, which would let anyone who holds an upload or a version prove that it is in the backup. An HMAC would hide it, but a listing must give
the names back, so that would need an index, which concurrent runs would have to share. AES-SIV is deterministic and reversible, and needs none. Base 32 keeps the
names safe on file systems that ignore case, and under 255 bytes. Two backups with one key have the same names for the same blobs.

The label's encrypted name also tells a wrong key from damage, so there is no separate check value.

## The key

The key is 256 random bits. A passphrase would need a salt in the backup, and a key that can be changed would need a wrapped key there. Two first runs at once could then each
write their own, since the store has no conditional put, and the loser's blobs would be unreadable. Damage to that one object would also lose everything.
The price is that a new key means a new backup.

Nothing ties the snapshots together, since a prune may delete any. So whoever can write to the storage can remove the newest unnoticed, or put back a pruned one.

## The bucket

boto3 was chosen since operators know its settings, and it has every way to get credentials. It repeats a failed request, but not a body that is cut while
it is read, so `get` has a loop of its own. A listing of the top also gives the prefixes below it, or a bucket full of other folders would pass for an empty place.

One gap is left. A delete that timed out, and was repeated, could still take effect after its prune has ended and a backup has copied the same blob again.
`snapshot verify` would find that, and the next backup would mend it.

## Cost

CPU seconds of the command, with its start, for a model of 103 MB on one node and MinIO on loopback. One run of each, on a busy machine.

| | First backup | With nothing new | Check |
|---|---|---|---|
| Folder | 0.9 | 0.7 | 0.7 |
| Folder, encrypted | 1.0 | 0.7 | 0.8 |
| Bucket | 1.6 | 1.1 | 1.3 |
| Bucket, encrypted | 1.8 | 1.1 | 1.4 |

A listing of 2,500 objects, an object of 150 MiB in three parts, and the encryption of one of 2,200 MiB each came back right.
