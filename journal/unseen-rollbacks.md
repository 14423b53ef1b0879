# Three rollbacks that can still pass unseen

Each has a test that is expected to fail. The first two rest on an argument, and no code was tried.

## Most hosts of an earlier ledger return, with their settings

Compare two runs. In one the ledger never grew, and its hosts reboot. In the other it grew, those hosts were put back to the same disks and settings, and no current host reaches them.
Their disks and their messages are the same in both, and they must serve in the first. So no rule of theirs can stop them in the second.

A site can tell the runs apart, if it has seen the later ledger. It already refuses an older version, and another version of the same number, and it notices a receipt that the cluster has forgotten.
If it also kept the ids of retired ledgers, it could refuse one before the next version is published, and after the old ledger has overtaken the new. That is not built.
It would not help a site that has seen nothing since the change, so it would narrow the loss and not end it.

## A member is put back together with its memory

Take a copy of the running member a, while b is cut off. a and c confirm a write, c dies, a is put back, and b is reached again. a and b are then just as in a run in which c died before the write,
and there "2 of 3" makes them go on. To ask the nodes first would not end it either, since the only node that knows may be on c's host. It takes a counter that no snapshot holds, such as a hypervisor's.
A node that saw the write does refuse that ledger.

The same holds if the supervisor is killed, and the file system is put back in place to just after its last note in memory.

## A witness of 0.6.0

It has no position, only a version and the last upload to the next. Once the rolled-back ledger has published that round, and let its uploads go, its facts no longer say which uploads it had.
Two partial checks are left to try: to look for that upload among the round's files while they are kept, and in the version's receipts. Both must tell a lost upload from one that an admin set aside,
or they would stop a sound upgrade. The second needs a live holder, which an upgrade of all nodes may not have.
