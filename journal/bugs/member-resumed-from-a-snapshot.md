# A member that resumed from a snapshot of its memory passed for sound

**Found by** reasoning about [unseen rollbacks](../unseen-rollbacks.md). It has not been seen on a hypervisor, and we had none to try.

**Cause.** Such a snapshot holds the note in memory too, so nothing on the machine is newer than its disk.

| Evidence from outside | Result |
|---|---|
| The VM generation id | Linux gives it only to its random generator. The test machine has the device, and no file with its value. The event that 6.8 sent for a change was taken out again in 6.9 |
| A gap in the supervisor's own steady clock | It is what any pause leaves, and a paused majority must go on |
| The wall clock moves ahead of the time since boot | A guest's clock is set after a resume, and neither a pause nor a sleep has that effect. We took this |

**Fix.** The note has the time of boot by the wall clock. If that moves forward by over 2 s, the supervisor freezes etcd and asks the others. If a majority follows a leader, the member goes on: it was not away, or a stop would come too late.
Otherwise it counts as rebooted. Without that question, the step that a time service makes after a boot would stop a bare majority.

**What remains.** The fix narrows the loss and does not end it. If the lagging member is reached before the clock is set, the two make a quorum as before, so the assumption stays.

**Cost.** A member whose clock is set forward while the ledger has no quorum, or while the member is stopped, waits for every voter.

**Tests.** `test_a_member_whose_clock_jumps_while_it_has_no_quorum_counts_as_rebooted` and `test_a_clock_that_is_set_forward_stops_no_bare_majority`, in `tests/ledger/test_rejoin.py`. Both shift only the supervisor's reading of the clock.
