# An emptied member's answer revived a replaced ledger

**Found by** a model-run test that traced the known losses on real processes.

**How it showed.** d and e had replaced c and b. Then a was rolled back, b returned empty and c returned as it was, out of the reach of d and e. The three served the old ledger, and gave receipts that never counted, one to a revoked site.

**Cause.** A rebooted member waits for every voter, since most seats know of each move. An empty disk's answer counted as that word, though it knows nothing.

**Fix.** A member with no data of any ledger counts as silent until `cluster confirm-empty` is run. The word names the seats of the latest charter that the command finds, counts only for those seats, and is kept only in the supervisor's memory.
The command refuses settings that a host which answers shows to be outdated, and waits for each successor that its settings name.

We first distrusted every member without data of *this* ledger. Five tests then waited for an operator where a member had only missed a recovery, or was rolled back past one. That is no empty disk, so a kept folder counts as data.
To send the operator to `recover` would have needed no new command, but that asks for a choice and locks the sites, where nothing is lost.

**Cost.** A reboot without a quorum, beside an emptied member, needs the command. `status` prints it, and `up` runs it by itself.

**What remains.** Most of the earlier hosts come back on old disks.

**Tests.** The members' model now allows any number of emptied hosts among the earlier seats, and `test_the_model_finds_a_loss_if_an_emptied_member_speaks_for_any_seats` shows that the rule is needed.
On real processes, `test_rebooted_members_wait_beside_an_emptied_one_until_the_operator_confirms` and `tests/ops/test_ledger_waits.py`.
