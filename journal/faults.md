# Testing the promises under faults

## The problem

The promises are about what clients see, in histories that nobody thinks of in advance. Tests of single modules cannot
show them. We wanted real processes and real etcd, faults that overlap, and a judge that shares nothing with the merge.

## Choices

**Judge the clients' record, not the servers' state.** The checker takes each site's update from the files that the
site read and wrote, and averages in float64. It uses the product's receipts only as a claim to be checked. Scales are
powers of two, so that the start which a site is handed is exact and the oracle needs no knowledge of the head.

**Size the updates for the weaker check.** Promise 4 would notice a tiny lost update: in a 500-round run the faintest
upload still moved the weights by 136 tolerances. But a pull is judged within one bfloat16 unit, so a matrix from the
wrong round shows only if a round moves the weights by several units. Each site steps by a tenth of the weights' RMS.

**Sites that stay silent.** A site resends a lost upload, which would hide a broken promise 1. So by default the
workload's sites make no call between their receipt and the publish. Half of the seeds turn resending on.

**Cutting links.** Only the last of these was built.

| Option | Why not, or why |
|---|---|
| A TCP proxy for each pair | Nodes and members advertise one address to everyone, so the proxy would have to work out who is calling. It also acknowledges bytes that a dead link would not. |
| A network namespace for each process | Anything beyond loopback needs TLS, and so other settings than the rest of the tests. |
| One namespace, a Unix group for each process, and nftables | Real packet loss in either direction, for etcd too, with the product's own settings. It needs root. |

To lose a reply we first tried rewriting its packet into a reset. The kernel accepted the rule and left the packet as
it was. Now a random packet marks its connection as dead, and `ss --kill` resets the connections every 0.4 s.

**Deal faults from a deck.** With independent draws, a run short enough for CI would miss several of the 21 kinds. A
fault that finds nothing to act on, such as a trap that no node reaches, is not counted.

**Stay within the assumptions, and judge repair from outside.** Only one node's disk and one member's disk may lose
data until the harness has itself read three whole copies of each harmed blob, and seen three voters.

## What it found

| Symptom | Cause | Mend |
|---|---|---|
| One flipped bit kept a node out for good, with advice to accept a restored ledger. | The file in which a node remembers the ledger had no checksum, and was still valid JSON. | It carries a digest, and counts as empty if that fails. |
| With one node cut off from its peers but not from etcd, two rounds took 45 s on 3 nodes and 21 s on 5. With a slow link, 53 s and 23 s. A paused node cost 4 s. | The node kept its lease, and so its matrices. Others helped only after 6 s without a result, a few matrices at a time, in every round. | A node that cannot reach its peers steps aside. |
| `close_round` raised an error that was neither `Refused` nor `Unavailable`, in all six long schedules run before the mend. | After a lost reply, "too few sites" is not final, and the client said so with the base class. | It is `Unavailable`. |

The random schedules found no lost, doubled or torn result. That made us doubt them, not the system, and the first two
rows came from asking what they leave out. They flip bits only in blobs. They demand progress only after healing, so a
fault that merely slows every round passes. The runs with one lasting fault were added for that.

## Wrong guesses

- We took the error from `close_round` for a fair "unknown" and let the workload accept it. The allowance went once
  the client was mended.
- The first 500-round plot showed the ledger growing in a straight line, from 18 to 62 kB. It was the admin log, which
  gains a line for each close by command and is cut at 10,000 lines. The plot now shows it apart.
- A paused ledger member once died of SIGHUP. Nothing in the product sends that signal, and it fell within the seconds
  in which the shell that had started the run exited. That is enough: the exit orphans the run's process group, and the kernel
  hangs up on an orphaned group that has a stopped process. A paused child died so in a small trial, and neither a running
  one nor a paused one with its own session did. It has not come back since long runs have had a session of their own.
- One of the last twelve seeds stopped in the harness itself: it rolled back a disk that another fault was keeping full,
  and its own copy ran out of room. The copy now lifts the limit first, and the seed was run again.
- To make one node merge all 224 matrices, we tried draining the other two. The cluster rightly refuses a drain that
  would leave too few holders, so the launcher assigns the matrices instead.
