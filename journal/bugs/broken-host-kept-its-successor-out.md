# An old host whose disk could not be written kept its successor out

**Found by** a model-run test of the ledger's hosts and their replacement.

**How it showed.** With 20,000 keys the successor had no vote after 200 s and 112 tries.

**Cause.** The old host tried to rejoin each second. Each try first removed the successor's learner, and only then found that it could not write.

**Fix.** A member tries its disk before it changes anything in the ledger, and a retired host displaces no learner that answers.

**Test.** `test_a_member_that_cannot_write_its_folder_keeps_its_vote_and_lets_its_successor_in` in `tests/ledger/test_moves.py`, and `tests/deploy/test_orders.py`.
