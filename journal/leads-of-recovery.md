# Leads about recovery and the ledger's members

Model-run tests left these as suspicions.

| Lead | Outcome |
|---|---|
| Sites are refused for good between a recovery from a snapshot and its restore | [A bug](bugs/sites-give-up-before-the-restore.md) |
| Today's view can be half applied, like that of 0.7.0 | [A bug](bugs/half-applied-view.md) |
| A node that missed a recovery needs a second prune after a restart | [A bug](bugs/prune-spares-a-missed-nodes-blobs.md) |
| Each node decodes its notes for every starting peer | True by reading, and [ended](hearing-witnesses.md). The restart with 30,000 sites was not timed again. |
| A damaged leader outvotes a sound member. A SQLite file is put back under running nodes. A second old copy revives a token. Five seats start with one absent. An old machine returns beside its replacement. A member's disk is full. | Each was run again on real processes, and held. |
| When an old host returns to a rebuilt cluster, a prune says that there is no working ledger | The refusal is right, since that node has another history. Its words were wrong, and now name the node. After `--from` with the working ledger, all three nodes were ready |
| `--list` then says that the new ledger gives up uploads that it has counted | So it does, and the prune too. A ledger has only each site's last receipt, so it cannot show an earlier one. It names too much, and was left so, as an expected failure in `tests/recovery/test_choosing.py`. A site's list of recent adapters was rejected by reading: it shows that an upload was accepted, and not that it counted, so a prune could delete its only copy unnamed |
| A candidate's mark does not cover its files | Run: after a `model delete` between the listing and an undo, the undo went ahead and named the deletion and 17 missing files. The deletion had removed them, and the history that was left stayed a candidate. [A bug](bugs/mark-outlasts-a-deletion.md) |
| A replay of a member's log leaves out alarms | [Mended earlier](bugs/replay-loses-writes.md), with a test |
| Empty nodes take the new ledger before a recovery fills it | [Likewise](bugs/empty-nodes-serve-new-cluster.md) |
| An old mark accounts for a member that still runs | [Likewise](bugs/old-mark-hides-unreachable-member.md) |
| One founder's full disk fails a recovery | [Likewise](bugs/one-founder-fails-the-recovery.md) |
| A lossless recovery marks a fork | It marked none in four recoveries on three hosts with etcd, one of them after a dead host was replaced. A site's late work was still carried |
| A recovery misses a revocation that came after a deletion | The token stayed ended after a revocation, a rotation, two deletions, and with only the nodes' notes left. But the next restore had [two bugs](bugs/given-up-deletion-and-tokens.md), and an erasure in place of the revocation [cost a version](bugs/erasure-after-a-restore-breaks-a-recovery.md) |
| One book that cannot be bound keeps later ones in the ledger | [A bug](bugs/one-book-stops-the-others.md) |
| The repeat of a restore by 0.3.0 is refused | [A bug](bugs/repeated-restore-of-an-earlier-release.md), also from 0.4.0 and 0.6.0 |
| `recover --from` a member with a damaged fact leaves the cluster down | Run for each of three members. It founded the ledger from a sound one, with the version and the open round's upload |
| A recovery drops an expired version whose files are on a silent node | [A bug](bugs/recovery-unlists-a-silent-nodes-version.md) |
| A prune on running nodes with etcd, under load | Four sites pushed throughout three runs, with rounds of 6, 2 and 0.5 s. All 304 receipts counted once, no audit found a fault, and no file of a given-up round stayed. In the two slower runs all three nodes joined again |
| After a dead host is replaced, plain `recover` is refused | So it is, and it names `--from`, which lost nothing. The manual now says so |
| An erasure of a model beside a prune. A damaged list in `condemned/`. A bad record of TLS from S3. | Mended earlier, with tests in `test_pruning.py`, `test_backup_faults.py` and `test_bucket.py` of `tests/ops` |
| The repeat of a stored score is refused once its held merge is replaced | Only read. The score stays stored. |

## An upgrade from the unreleased `f73436ac`

A model-run test found two faults in a host-by-host upgrade from that commit. We mended neither, since each fix would serve only that commit, and would weaken a rule.

- The first upgraded node is not ready until the second is. The older nodes cannot say what they have seen, and to count such an answer as consent would let a lone node serve a ledger that was rolled back.
- An older node refuses a renewal that has the cluster's own key. Only going on with the old seal, [which a backup gives away](bugs/backup-renews-expired-token.md), would avoid that.

An upgrade from a release meets neither, since no new node joins until the older ones have stopped. From that commit, stop all nodes first.
