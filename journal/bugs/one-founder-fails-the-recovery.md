# One member's bad disk failed a recovery

**Found by:** a model-run test of the members, as a lead.

**How it showed:** One member of three could not move its old data aside. `recover` retired the old ledger and then failed, as would each repeat while that member answered. So the cluster had no ledger.

**Cause:** Every seat that answered had to found the new ledger, though a silent one need not.

**Fix:** A seat that fails is passed over while a majority remains, and joins later. A refusal because of another command's founding still ends the command.
On a cluster of `up` the command then waits for that member in vain. A model-run test found that its error hid the founding and the steps that must follow, so it now has them.

**Test:** `test_a_member_whose_disk_takes_no_new_ledger_does_not_fail_the_recovery_and_joins_later` in `tests/ledger/test_returns.py`, and the last of `tests/recovery/test_telling.py`.

**Cost:** None.
