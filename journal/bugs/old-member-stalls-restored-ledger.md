# A disk from before a disaster passed for a member of the new ledger

**Found by:** a model-run test of the operator's tools.

**How it showed:** A cluster was started on empty disks and restored from a backup. One member then came back with its old disk.
Its later term stalled the ledger, or the two logs were spliced and the members forked.

**Cause:** etcd derives the ids of a ledger and its members from a token and the addresses. The token was the cluster's id, so
every founding gave the same ids.

**Fix:** The first member by name draws a token and keeps it on disk, and the other founders take it from there. The old disk is
then of another ledger, and rejoins. Founding alone and growing would also give new ids, but would acknowledge the first writes on
one disk.

**Test:** `test_a_disk_from_an_earlier_founding_does_not_pass_for_a_member` in `tests/ledger/test_waiting.py`.

**Cost:** One more exchange at the founding. Two ledgers that were both founded before 0.6.0 still share their ids; `--recover`
gives new ones.
