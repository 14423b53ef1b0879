# The first member to be upgraded from 0.6.0 could not rejoin

**Found by:** a model-run review of fixed seats.

**How it showed:** With damaged or lost data, it waited until another member had been upgraded too.

**Cause:** A rejoin needed another voter's word that the seat exists, so that a replaced host could not add itself. The supervisors of 0.6.0 give no such word.

**Fix:** etcd's own list of members is as good a word, if it has this seat's address.

**Still open:** A member with an empty disk also needs the ledger's id. That is etcd's own id only if the ledger is from before 0.7.0, and silent supervisors do not show that: they may be new ones that are paused.
Under a wrong id its log would not count after a power cut. So it waits until the next member is upgraded.

**Test:** `test_the_first_member_to_be_upgraded_can_rejoin` in `tests/ledger/test_older_data.py`. Its case of an empty disk is expected to fail.

**Cost:** None.
