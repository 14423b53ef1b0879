# Rollbacks that can still pass unseen

In all of them a site is the last witness. It refuses an older version, another version of the same number, and
[a ledger that it has seen replaced](bugs/site-uploads-to-a-replaced-ledger.md). It sends an upload again if the cluster has forgotten its receipt, and says so if that round is over.

A site's own word stops no node, or any one site could stop the rounds of all. But it [carries a node's signed word](hearing-witnesses.md), and that page has one more case.

## Most hosts of an earlier ledger return, with their settings

Compare two runs. In one the ledger never grew, and its hosts reboot. In the other it grew, those hosts were put back to the same disks and settings, and no current host reaches them.
Their disks and their messages are the same in both, and they must serve in the first. So no rule of theirs can stop them in the second.
A site that has seen nothing since the growth is the same in both runs too, so no rule of its own can.

## A member is put back together with its memory

Take a copy of the running member a, while b is cut off. a and c confirm a write, c dies, a is put back, and b is reached again. a and b are then just as in a run in which c died before the write,
and there "2 of 3" makes them go on. To ask the nodes first would not end it either, since the only node that knows may be on c's host. It takes a counter that no snapshot holds, such as a hypervisor's.
A node that saw the write does refuse that ledger, and [a jump of the clock](bugs/member-resumed-from-a-snapshot.md) stops the member if it comes before the quorum does.

## A member's log is put back in place, with its times

The note in memory says how far the log went when the supervisor last looked, and [when that was](bugs/log-put-back-past-its-note.md). A log passes if it ends no earlier, and was last changed within 2 s of that look.
So a file system that is rolled back with its times, under a running machine and to within those 2 s, passes too. So does a log that is put back while its supervisor is frozen, if that supervisor then wakes.

We tried trusting only a note that was written after etcd had stopped. Then every kill counts as a reboot, and
`test_a_majority_restarts_without_a_member_that_is_gone_for_good` got no write in 60 s: two crashed members of three waited for the third. That breaks a promise in a common case, so we took it back.

## A witness of 0.5.0 or earlier

[That of 0.6.0](bugs/old-witness-mark-ignored.md) has a mark, which shows a rollback however far the ledger has gone since, unless the node was killed before it wrote one.
An earlier one has only a version and the last upload to the next. We look for both while the ledger keeps them. After that, a ledger that had them and one that did not can hold the same facts.

A version's receipts may outlast its uploads by some rounds. But reading them takes a live holder, which an upgrade of all nodes does not have while each waits for this check.

## A member's folder has nothing left but a stale mark

The mark `unused` stays if the supervisor dies before it sees etcd's first entry. If all of etcd's files are then lost, the folder is byte for byte what a cut first start leaves, and reads as empty.
It has no vote either way, so no start or recovery counts it. Only the message is wrong.
