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

A delete that timed out, and was repeated, could at first [take a blob from a later backup](bugs/late-delete-in-s3.md).

## Trying to break it

A trial against MinIO on loopback found five faults.

| Trial | What happened | Mend |
|---|---|---|
| One bit changed on MinIO's own disk | MinIO answers 503, or cuts the body. The check crashed inside botocore or said "cannot reach", and marked nothing, so each later backup succeeded and could not be restored | An object that fails twice, with a good listing after each failure, is damaged. Responses' checksums are off, since botocore applied them to the error's body |
| Two first backups at once, one with a key and one without | In both tries both reported success, and one was then refused when read | A run writes its label, looks for one of the other kind, and withdraws if it finds one |
| `s3://bucket//x` | MinIO dropped the slash on a put and then listed nothing, so the run blamed expiring versions | Doubled slashes count as one, as in a folder's path |
| A prune cut after it dropped the last snapshot | No later prune would delete the blobs | A prune needs only the label |
| Credentials in the URL | The error repeated them | They are refused, and not shown |

S3 has no error for a damaged object, so the first mend is an inference. A link that cuts one object ten times but passes listings looks the same.
We thought that this costs only a blob's copy, or a refusal. It also [hid a prune's list](bugs/cutting-link-taken-for-damage.md).
Two first runs with different keys still both go on. They share no object, and each can be read with its own key.

These held: a failure at each write of a backup (18) and of a prune (19), and at each call of a restore (27); two backups, two prunes and a check side by side
through 19 rounds, with 21 kills; HTTPS with a private CA; a restore with credentials that only list and get; `recover --backup`; and a backup of 0.6.0 that was
copied into a bucket. Putting an encrypted blob of 600 MiB peaked at 1.9 GiB of memory, and getting it at 1.3 GiB.

## Cost

CPU seconds of the command, with its start, for a model of 103 MB on one node and MinIO on loopback. One run of each, on a busy machine.

| | First backup | With nothing new | Check |
|---|---|---|---|
| Folder | 0.9 | 0.7 | 0.7 |
| Folder, encrypted | 1.0 | 0.7 | 0.8 |
| Bucket | 1.6 | 1.1 | 1.3 |
| Bucket, encrypted | 1.8 | 1.1 | 1.4 |

A listing of 2,500 objects, an object of 150 MiB in three parts, and the encryption of one of 2,200 MiB each came back right.

## A storage that goes back

Whoever can write to the storage can put back all that it held yesterday. A restore has only the storage and the key, and both are then what they were yesterday, when it had to accept them.
So no index, chain or signature inside the backup can show it. The cluster knows the time of its last backup, but it is gone when that matters, and it may back up to several places.
A cluster that lives is [now a witness](bugs/storage-put-back.md). For a new one, the evidence must be kept elsewhere. `backup` prints its snapshot's id, and `restore --snapshot ID` refuses a storage that lacks it.
