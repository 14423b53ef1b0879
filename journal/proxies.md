# Getting through a hospital's network

## The problem

Clients ignored `HTTPS_PROXY`, waited for ever for a `100 Continue`, and failed at nginx's default limit of 1 MB on a body.
An audit's one long request died at a load balancer's idle limit. `check` passed in all of these. A site seldom controls what
is in its way, so advice to change the proxy is no cure.

## Limits on bodies

| Option | Why not, or what it costs |
|---|---|
| Many short requests to the route that resumes an upload | Each resume fetches, checks and copies the whole start again. For 470 pieces that is 110 GB. |
| Keep one request open at a node, and feed it from short ones | A balancer sends each to another node, and the loss of that one node loses everything. It serves only uploads. |
| **Stage pieces at whichever node gets them, and let the real request name them** | Shipped. One more pass inside the cluster, after the last piece. |

Staging sits under `Call.body` and `Body.send`, so creations, restores and large JSON bodies got it without a change of their own, and
the path that accepts an upload does not know of it. Pieces are not synced, since nothing is promised for them. A client
stages only after a 400, 403 or 413 that is not a node's, and halves its pieces until they pass. A proxy that just resets
large bodies is not recognised. A refusal, such as for a closed round, comes only after all the pieces.

## `100 Continue`

The usual cure is curl's: send after a second anyway. But a node keeps uploads in its queue for up to 20 s by not inviting
them, and would then be sent bodies that it is about to turn away. So the liveness probe that a waiting client makes anyway now
has `Expect` too. A node invites that at once. If nothing does, the attempt ends as it would for a silent node, and the next goes without
`Expect`. It costs 5 s once an hour behind such a proxy, and no extra request elsewhere.

## Idle limits

Blank lines in a streamed answer would keep a connection busy, but the status would have to go out before the outcome is known,
and a buffering proxy holds them back. One request for each copy would still be unbounded for a large blob. So an admin's slow write is
answered with 202 and a place to ask, which any node passes on to the one that has the work.

## Web proxies

aiohttp's `trust_env` goes to a thread for every request, and reads `.netrc`, so the proxy is looked up once for each URL. aiohttp
also sends a session's default headers to the proxy, outside the tunnel. The token was one of those. It now goes with each
request, and a test reads what the proxy heard.

## Slow uplinks

At 96 kbit/s three lanes need 65 s for one block of 256 KiB each, and a push may be silent for 50. Only the last two options were built.

| Option | Why not, or what it costs |
|---|---|
| Smaller blocks | TLS and the kernel still take half a megabyte and more at once, so the end of each request stays unseen. Fast links pay for the calls. |
| Small socket buffers | They limit a long, fast link. |
| A silence that grows with the body | A node that really hangs would hold a site for many times its `--patience`. |
| **Ask the kernel what is unacknowledged** | Shipped. One system call at each look of the watch, which begins only after 2.5 s. |
| **Pieces of 64 KiB after two unanswered requests** | Shipped, for buffers beyond this machine. Their answers are then the progress. |

On links that the kernel shaped to 96 and 32 kbit/s, with TLS and 4 to 5 s of queue, a push took 114 and 267 s, and kept the link full. One or two early attempts
were still ended as silent, until the wait for a probe had grown.

## A frozen node behind a balancer

haproxy can cut a node's connections when it marks it down. We did not ship that. `/ready` also fails for a node that drains, whose uploads can still finish, and a crowded node's check can time out.
Cutting thousands of connections would then add their handshakes to the rush. It would also mend only that one balancer. Naming the node to the client took a push from 55 s to 7 s, behind any balancer that passes TCP through.

A proxy that ends HTTP sends its own `100 Continue`, without the name. There the client suspects any node that it has first heard called down in the last 20 s.
To suspect each only once would be cheaper, but nginx keeps idle connections to the frozen node for 20 s, and can give one to the next attempt. To suspect it for good would cut every slow accept while a node is down.
A client [learns of each URL](bugs/several-proxies-hide-a-frozen-node.md) whether it is a proxy's.

## A proxy that drops `Range`

Only the last option was built.

| Option | Why not, or what it costs |
|---|---|
| Read the whole file, and skip to the range | A base of 15 GB takes 1,000 requests, which would skip 7.5 TB. |
| One request for the whole file | One lane, each cut starts from the first byte, and a site that needs a few pieces fetches all. |
| Always put the range in the URL | A region's cache would share only equal ranges, and nodes of 0.7.0 could serve no pull. |
| **Put it in the URL once a whole file has come in place of a range** | Shipped. Each lane abandons one answer. A cache keeps each range under its own URL, so it cannot take one for the file. |
