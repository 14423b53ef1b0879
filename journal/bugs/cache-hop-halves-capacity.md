# The region's cache served half as many sites, and failed behind common certificates

**Found by:** a model-run test of others' reports.

**How it showed:** With 512 worker connections, nginx answered 502 after 253 slow readers. It also refused a certificate with two intermediates, and sent no server name, which an ingress that passes TLS through needs.

**Cause:** [The check of each slice](revoked-download-behind-nginx.md) went through a second server on loopback, and a slow reader held that connection too. The other two are nginx's defaults.

**Fix:** The hop and `auth_request` are gone. A node marks each slice as expired, if the cache asks for that, so nginx revalidates it with the site's token before every use.

| Option | Verdict |
|---|---|
| Tell operators to raise `worker_connections` | A file in `conf.d/` cannot set it, so the default would stay wrong |
| Buffer each slice in the outer server | Not tried. Slices share their request's pool, so the buffers would stay until it ends |
| Let the hop add the mark | Not tried. A crowd that starts at once would take four connections each |
| Nodes always send the mark | An earlier `nginx-cache.conf` would then fetch every slice again |

These are single runs on nginx 1.22, on loopback.

| Configuration | Stalled readers, with 512 connections | With 768 connections and 1,024 open files | 16 MiB from the cache |
|---|---|---|---|
| One check for a whole request (e14ea7fe) | 510 | about 800 | 36 ms |
| The hop (54fc1d94) | 253 | 357 | 66 ms |
| Revalidation | 510 | 340 | 37 ms |
| Revalidation with `open_file_cache` | not run | 765 | not run |

Our first version thus gained nothing under Debian's limits: an answer holds each of its slices open until it ends. The readers all read one file, so sharing descriptors helps less where they read many.
It also kept the old cache key. Entries of the old configuration are fresh for a day, and would have been served without a token. The key now has a prefix, and only marked answers are kept.

**Test:** `tests/ops/test_region_cache.py`.

**Cost:** Each download opens a new connection to the cache, so that [a short file](short-file-in-cache.md) still ends at once.

## Long answers

We first left it to operators that one request for a whole file holds an open file for each 4 MiB of it. With 64 open files, a download of 300 MiB broke off after 224 MiB.
Under Debian's 1,024 that is any file of 4 GiB, and the worker can then open nothing for other sites either.
nginx cannot tell a file's length before its first slice, so it passes on its caller's range and its own limit, and the node tells it to bypass the cache.
Bypassing for every request without a range needed no help from the node, but would have stopped caching small files for curl.
