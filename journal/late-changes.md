# An admin's change that arrives late

## The problem

The [independent check](independent-check.md) paused a node while a revocation waited in its socket. The client repeated
the call at another node, and went on to issue a new token. The paused node then woke and revoked that one. Uploads and
closes name their round, so a late twin of those is harmless. A token, cap, policy, pin or drain names nothing.

## Options

| Option | Outcome |
|---|---|
| The client names the ledger revision that it saw | Not built. Every change would need a read first. |
| The node drops a request whose caller has hung up | Shipped. It covers curl and older clients, but not a connection that a proxy or a partition keeps open. |
| A key for each call, kept in the admin log | Not built. A call that changes nothing, or is refused, writes no line there, so its twin could still act. |
| **A key for each call, stored with its outcome in the same write** | Shipped. The ledger keeps the last 10,000. |

A caller that sends no key and keeps its connection open can still be replayed. That was tried, and its token was revoked.
[A later rule](bugs/late-change-by-plain-http.md) closed that.
