# The promises of 0.7.0, checked from outside

## The question for separate machines

Batches of uploads, tiles and the ledger's fixed seats have changed what is synced, and when. Does every acknowledged upload, every published
version and a site's workspace survive a power cut of one, two or all machines, each with its own kernel and disk? Three servers, a load machine and a site answer that.

At 798135ef, three servers each ran a node and a member. We cut all three five times, two of them twice, and one twice. Every verdict held.

| Load | Acknowledged uploads | Versions | Worst error |
|---|---|---|---|
| `crowded`, with 321 batches and 14 shards for 8 matrices | 1,178 | 62 | 1.5e-7 |
| `tiled`, with uploads of many MB | 236 | 54 | 1.8e-7 |

Every cut came within a second of a receipt, and two came within about a second of a publish. Our aim was poorer than planned: only three cuts fell between an answered close and its version,
and none met more than five open pushes. The site lost power seven times, once inside a pull and once inside a push. It always held one whole version, and its 44 rounds were exact.
It fetched some pieces again, since those are not synced. We did not repeat the control whose nodes never sync.

## On one machine

Until now no load of this check had tiles or a Learner. An oracle for carried work would have to copy the carrying rule, so each step moves a row of its own instead,
and an export shows how much of that step each round holds. The Learners are made to train on, and are killed every 40 to 100 s.
These runs, at 798135ef, had fewer faults than `tests/independent/mixed.sh` has now. Every verdict held.

| Ledger and faults | Seed | Acknowledged | Batches | Steps counted; taken ahead; late |
|---|---|---|---|---|
| SQLite | 7010 | 811 | 6 | 812; 599; 20 |
| etcd, with old and empty disks | 7011 | 501 | 145 | 526; 370; 30 |
| etcd, with paused, dead and deaf members | 7012 | 712 | 172 | 674; 527; 48 |

The count is of batches that were sent to a peer. We did not trace why it is so low on SQLite.

Three more runs, at f5567fc0, also kept every verdict. The six together had 5,536 acknowledged uploads and 298 versions, with a worst error of 1.7e-7.
