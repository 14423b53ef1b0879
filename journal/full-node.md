# A node with no file left for a connection

Two bugs share this state: [more TLS sites than places](upload-line.md#where-it-stands), and connections that stay silent and so keep callers out for 30 s. Neither loses anything. The first is open, and the second [is mended](#two-waits).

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

At that time we built no narrower rule. A grace beyond a client's patience of 5 s helps no caller that waits in the backlog, and ending only connections without a byte is passed by sending one.

## Two waits

Silent connections need no ill will: a balancer that leaks sockets makes them. 15,000 at each of six nodes stopped all receipts for over half a minute. So we tried again, and ran the crowd above past each rule, beside the old code and for 50 s.

| A connection without a token goes | The crowd's uploads accepted, against the old code's |
|---|---|
| After [four times what nine in ten right callers have lately needed](code/adaptive_strangers.py), and 2 s at least | 409 against 706 |
| **After 2 s if it has sent no byte, and otherwise after 15 s** (chosen) | 829 against 840 |

We expected the first to tune itself. But a crowd comes all at once, so there was nothing to learn from when it mattered: in one run, 2,730 of 3,626 connections were ended at the least wait, with at most one right caller to go by.
The second never cuts a handshake that the node has paid for before its client would have given up. It is still passed by sending one byte, which now keeps callers out for 15 s in place of 30.

A connection keeps its place while a request is under way, since its token may be waiting for a turn. One that was answered without a valid token goes 2 s later, [unless its answer is still on its way](bugs/crowded-node-cuts-a-scrape.md).
Connections give way from where the node would stop keeping idle ones, and not only at its limit. Otherwise the silent would still cost every site a handshake for each request.

2,000 sites came over 30 s to six hosts with TLS and 20,000 files each. The old code and the first rule ran in turns on a machine of their own. The two rules treat silent connections alike.

| Three runs, in seconds | Published, with no flood | With 15,000 silent connections to each node | Longest gap between receipts |
|---|---|---|---|
| Before | 37.9, 36.0, 32.3 | 63.7, 63.9, 52.8 | 36, 32, 38 |
| After | 35.1, 35.6, 32.4 | 42.1, 38.9, 33.2 | Under 2 |

In the first two runs the machine's host was short of cores. In the slowest, the last receipt still came at 33.0 s, and the rest went by before the publish.

That rest had a cause, which a run on a much busier machine showed as a gap of 16 s between receipts. After 30 s all the remaining connections timed out together, and each lingered to protect an answer that it had never been given.
They are now ended at once. For 12,000 of them that takes 1.7 CPU s in place of 5.1. The table is from before this change. On the busy machine, the flooded round then took 45 s in place of 82, with no gap of 2 s. One without a flood had taken 42 s there.

## Again in 0.10.1

The same rounds ran in turns at `dfba56af`, while other work overloaded the machine's 32 cores. The load average is that at each run's end. Every round that ended was exact.

| In the order of the runs | Load average | Published, s | Longest gap between receipts, s |
|---|---|---|---|
| Flood | 132 | 45.9 | 2.5 |
| None | 99 | 38.9 | Under 2 |
| Flood | 285 | 87.0 | 3.1 |
| None | 244 | 111.1 | 5.7 |
| Flood | 195 | 175.5 | 11.9 |
| None | 255 | 73.4 | 3.0 |
| Flood | About 350 | Not within the benchmark's 240 s, when it had 1,756 uploads of 2,000 | Not recorded |

The goal of at most 5 s added is missed in these runs: the quietest pair differs by 7 s. But the load moved the healthy rounds by far more than that, so they cannot say what the flood itself costs.
No round that ended had the old stop of over half a minute. The comparison needs a machine of its own again.
