# Repeating the tests that had failed now and then

We wanted 50 passes in a row of each. They ran on frozen copies of the code, beside other work that kept 85 to 330 threads runnable on 32 cores.

## Real processes

| Test | Passed |
|---|---|
| `test_two_of_five_rejoin_at_once_and_one_rejoins_while_another_is_dead` | 50 of 50 on etcd 3.4, and on 3.5 |
| `test_calls_move_to_another_member_and_the_lease_lives`, all four cases | 50 of 50 |
| `test_a_sole_member_that_was_replaced_while_it_was_dead_is_retired_when_it_returns` | 50 of 50 |
| `test_a_trainer_on_a_slow_link_makes_the_deadline_with_the_weight_of_its_work` | 50 of 50 |
| `test_it_names_a_damaged_copy` | 67 of 67 |
| `test_a_running_node_whose_files_are_removed_disowns_them_and_gets_them_back`, without its wait | 67 of 67 |
| `test_a_push_through_a_proxy_leaves_a_node_that_freezes` | 66 of 67, with the last 50 in a row. Its set-up had mangled a port that began with 443 |
| `test_admins_changes_keep_their_promises_under_every_kind_of_fault` | 30 of 32. Twice [a slow site lost every race](bugs/quick-sites-shut-a-slow-one-out.md), which can happen again |

With the change of its workload that we took back, the last passed 24 of 24. Unchanged, it later passed 50 of 50 on `f73436ac`, with 17 to 62 runnable threads.
So did the simulator's tests of the heirs and of the crowd with an outage, on their own seeds.

The failover, the sole member and the deadline are [about real time](races.md#what-is-left). We changed nothing for them, and a stall of 3 s can still fail them.

## The simulator

A repeat gives the same history, so we added a number to every seed instead.

| Tests | Seeds | Outcome |
|---|---|---|
| `test_time_in_line_uses_up_no_patience` | 16 | All pass, after [a fix](bugs/queue-uses-up-patience.md) |
| The storm, with its bounds | 16 | All pass, after [a fix](bugs/waiting-merge-keeps-its-node-busy.md) |
| `test_heirs_stop_asking_about_sums_that_wait_for_a_lost_upload` | 5 | All pass |
| The crowd with an outage | 8 | All pass, in 158.5 to 159.9 s of 161.9 |
| Three of the 17 tests in `test_flow.py` | 3 | All pass. The slow senders' control gives 1.22 where it needs 1.2, but does so on each of 8 seeds |
| All files but those of the flow, seeds, storms and crowds | 2, and 4 for half of their tests | `test_a_drain_ends_while_a_zone_is_down` once drained a node that held nothing. It now picks one that does |

**The crowd's margin was narrow.** On earlier code one seed took 160.7 s. We expected sites that stay away while the node idles, but its loop is full throughout:
25 s for half of the uploads, 40 s of outage, 45 s for the rest beside the polls, and 50 s for downloads. No change of the pauses can gain much.
We found about 4 s of callbacks that might be saved, in shared syncs and in the turns, and did not try.
The limit is three times what calm uploads take, plus the outage. So uploads that become 1% cheaper lower it by 1.2 s, and downloads that become 5% dearer fail the test.

**It is now 20 s, for a poor reason.** Since [a node saves its witness before it answers](bugs/answer-before-witness.md), the calm uploads take 3.81 s in place of 3.25. A bisection found that change. Most likely their 16 senders each wait for a save that a crowd shares.
So the limit rose from 161.9 to 183.0 s with no change to the test, while the last site is ready at 163.3 s. Three other seeds gave 162.4 to 168.4.
Offered the earlier rate, the crowd takes 164.2 s and would miss the earlier limit. So the fixes since `f73436ac` cost it about 5 s, which the test does not show.

Chance cannot fail it. The history was the same to the last digit on one core, under load, with another temporary folder, and with two other kernels of BLAS. We changed nothing.
