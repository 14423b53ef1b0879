Superseded in part by [named histories](named-history.md), which replaced `--accept-ledger`, and by [snapshots](backup-snapshots.md), which replace no earlier backup.

# Backups, restores and older ledgers

Six small scripts against 0.3.0 each lost or revived something with exit code 0. They had one root: the product compared
version numbers, and took all else in an older state on trust.

## What a backup may delete

| 0.3.0 deleted or replaced | Now | Also considered |
|---|---|---|
| An upload whose holders were down | It is carried over. One that the folder never had gives exit code 4 | Refusing the whole run, which would leave every other model without a backup for as long as the outage lasts |
| A deleted model, at the next run | It stays until `--forget ID` | Keeping it for some days. A mistaken deletion is found when the model is next wanted, which has no bound |
| A newer state of the same version | Refused, by uploads, sites, token hashes and the last line of the admin log | Comparing ledger revisions. They start again after a restore, and a rolled-back ledger catches up |

A cluster that went back and then ran past `keep_versions` has no hash left to compare. The log's `restore` and
`accept_ledger` lines say which version it went on from, so the backup reads those. A ledger key of forks would have been
tidier, and was dropped since it would have been a second record of the same event.

A plain `restore` leaves deleted models out. It should give the cluster as it was, and their tokens would work again.

## One witness for every admin change

The witness listed kinds of fact, and had missed revocations, rotations, caps, policies and pins. Every such change is
written with a line in the log, so remembering the last line covers them all, and any that is added later. The one
exception is a line that was trimmed, which shows as a full log whose oldest line is newer.

## A ledger older than the kept versions

Its newest version had been erased from the disks, and even a rollback to version 0 needs that version to make the patch.

| Option | Cost |
|---|---|
| Refuse it, and point to a backup | Loses every round since the backup, though the disks hold them |
| Let a rollback work without its parent | Ends at version 0 or a pin, and gives every later number twice |
| Find manifests on the disks | A manifest is stored before it is published, so a disk can hold one that never was |
| Each node notes the models as a backup would list them (chosen) | One more file, written after a publish or an admin's change |

The note's blobs go into the ledger with no holders, and the existing repair makes each node check and claim those that it
has. With a copy from version 1 and a cluster at version 11, the model resumed at 11 with its 8 kept versions.

A first design put the noted token hashes back. A node that had been away would then have revived a token, so a note only
ever revokes. It also let any node resume; one that came late could have undone the others' new rounds, so it now holds
back once the model has moved on from the version in the log.

## A version number that comes twice

A restored cluster cannot know how far it had got, so it cannot skip the used numbers. The site knows, and now keeps the
manifest's hash beside the highest number that it saw. The same number with another hash is refused. A higher number is
taken with a warning: refusing it too would make 2,000 sites fetch the whole base into a new folder for nothing.

## Shutting out a replaced host

A list of revoked certificates would have to reach etcd, the nodes, every proxy and every site, and a host's certificate
also names the load balancer. So `cluster rotate` makes a new CA. A rolling rotation needs three restarts of each host and
two peer secrets at once; one short stop is simpler, and sites wait through it. `cluster renew` keeps the CA's key and name,
so it does roll.
