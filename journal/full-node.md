# A node with no file left for a connection

Two open bugs share this state: [more TLS sites than places](upload-line.md#where-it-stands), and connections that stay silent and so keep callers out for 30 s. Neither loses anything, and we mended neither.

## A smaller crowd with the same cause

4,096 TLS sites of `benchmarks/crowd.py` came to one node at once, and its `memory_bytes` set its number of files. With 4,096 files it has 1,024 places to wait.
These are single runs of at most 100 s on a busy machine. Two processes played the sites. With 4,096 files they were saturated, so they share the blame for slow handshakes.

| The node | Uploads accepted | Sites that got the version | An admin's slowest call |
|---|---|---|---|
| 16,384 files | All, in 27 s | All, 99% in 37 s | 2.4 s |
| 4,096 files | 2,349 | None | 9.6 s |
| Tried: refused sites return a fifth as fast | All, in 91 s | 1,197 | 8.0 s |
| Tried: ending connections that bring no request | 496 | None | 5.8 s |

So the cause is the number of places, and not the number of sites. Each site without a place pays a handshake for every try.
The earlier runs had 20,000 files, which is our machines' hard limit. The shipped unit allows 262,144, so a node of 16 GiB has about 80,000 places. We could not run that.

Slower returns help only in part. They would also keep each site without a place away five times as long after the publish, so we left them out.

`tests/ops/test_full_node.py` shows the cause at 256 files.

## Ending silent connections

[The attempt](code/ending_strangers.patch) noted each connection that had yet to bring a request. A full node ended the oldest of them after 2 s, while they held over a sixteenth of its connections.

It worked against silent connections, half-sent headers and unbegun handshakes. A caller got in within seconds where it had waited for 30, and an upload under way went on.

Then we ran right sites past it, which is the last row above. It ended 24,623 of their connections, and uploads fell to a fifth. In a crowd a handshake can take over 2 s at either end,
and each one that is ended must be paid for again. We took it back, since a crowd is plain use and a flood is not.

We did not build two narrower rules. A grace beyond a client's patience of 5 s helps no caller that waits in the backlog, and ending only connections without a byte is passed by sending one.
