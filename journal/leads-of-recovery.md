# Leads about recovery and the ledger's members

Model-run tests left these as suspicions.

| Lead | Outcome |
|---|---|
| Sites are refused for good between a recovery from a snapshot and its restore | [A bug](bugs/sites-give-up-before-the-restore.md) |
| Today's view can be half applied, like that of 0.7.0 | [A bug](bugs/half-applied-view.md) |
| A node that missed a recovery needs a second prune after a restart | [A bug](bugs/prune-spares-a-missed-nodes-blobs.md) |
| Each node decodes its notes for every starting peer | True by reading, and [ended](hearing-witnesses.md). The restart with 30,000 sites was not timed again. |
| A damaged leader outvotes a sound member. A SQLite file is put back under running nodes. A second old copy revives a token. Five seats start with one absent. An old machine returns beside its replacement. A member's disk is full. | Each was run again on real processes, and held. |
| A replay of a member's log leaves out alarms | [Mended earlier](bugs/replay-loses-writes.md), with a test |
| Empty nodes take the new ledger before a recovery fills it | [Likewise](bugs/empty-nodes-serve-new-cluster.md) |
| An old mark accounts for a member that still runs | [Likewise](bugs/old-mark-hides-unreachable-member.md) |
| One founder's full disk fails a recovery | [Likewise](bugs/one-founder-fails-the-recovery.md) |
| A lossless recovery marks a fork. A recovery misses a revocation that came after a deletion. | Only read: the code now handles both. |
| One book that cannot be bound keeps later ones in the ledger | Only read. The loop does stop there, but that loses nothing. |
| The repeat of a stored score is refused once its held merge is replaced | Only read. The score stays stored. |
