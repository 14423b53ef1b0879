# An old host's empty disk hid two moves from a member that was rolled back

Superseded by [the withdrawal of standbys](../only-an-order-moves-a-seat.md).

**Found by:** a model's reading of which disks the members' model lets fail at no cost.

**How it showed:** Two standbys had taken the seats of b and c. c returned having heard nothing, b returned on an empty disk, and a was rolled back
to before the moves while the standbys were off. a and c then ran the old ledger, without any later write. Only one member's disk had failed.

**Cause:** A rebooted member takes it that one of the seats which answer knows of each move. After two moves both may be old hosts, and an empty one knows nothing.
The model allowed this state. Its random paths let the old hosts catch up, and did not reach it in a million steps.

**Fix:** Beside a seat with no data, a rebooted member also asks the standbys, and waits while two hosts are silent. Two sound seats know of each move, with three seats or five.

To wait for them always would also cover an old host that is rolled back together with a member. But a power cut would then stop a sound ledger whose two standbys are dead.
Hosts that the snapshot has never heard of cannot be asked, so an operator still deletes snapshots after adding one.

**Test:** `test_one_old_disk_makes_no_ledger_with_two_hosts_that_standbys_have_replaced` in `tests/ledger/test_moves.py`. `after_unheard_moves` in the model
finds the loss after 2,174 states without the rule, and none in all 8,220 with it.
