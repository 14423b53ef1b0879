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
