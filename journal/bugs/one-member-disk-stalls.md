# Nodes stayed on a member that could not commit

**Found by** a model-run test of the core under load, with a stalled disk on a follower or the leader, and with a firewall on the member's peer port.

It has the causes, fixes and tests of [the hung disk](stalled-member-disk.md) and [the token that was kept](stalled-member-keeps-token.md). It showed one more
mistake: a node that suspected its watch marked the member that its calls used, which need not be the same. It now marks the watch's.
