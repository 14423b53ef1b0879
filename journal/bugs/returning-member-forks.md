# A member came back with writes that the ledger had lost, and served them

**Found by:** a model-run follow-up of other tests' leads.

**How it showed:** After two members had gone on without the newest, that one returned. A node took its keys for the ledger's,
served a version that no majority had, and gave no receipts.

**Cause:** The two had used the lost term's number again, so Raft saw no conflict, and the member resumed.

**Fix:** The loss now takes an operator's word, and the members then remove the one that they went on without. It can only rejoin.
A log that goes past the quorum's also rejoins, but that check alone is not enough: the new log soon grows longer.

The first version of that removed whoever had the seat. The script called it right, but its last line showed `set-aside/9`: the
member had been removed again after each rejoin, and its old log pushed out. The word now covers only the ids that were voters then.

**Test:** `test_a_member_that_an_operator_gave_up_comes_back_without_its_log` in `tests/ledger/test_waiting.py`. The script that
showed it waited for the timed start, so its copy gives `--without` at that point, and is otherwise the same.

**Cost:** None.
