# A revoked site's download went on behind nginx

Superseded by [revalidating each slice](cache-hop-halves-capacity.md).

**Found by:** a model-run test of the admin's roles.

**How it showed:** Behind the supplied cache, a revoked site got all 123 MB of a file, the last 60 s after its revocation.

**Cause:** nginx runs `auth_request` once for a request, and skips it for the subrequests that fetch its slices.

**Fix:** The outer server only slices. It passes each slice to an inner one on loopback, which checks access and holds the cache.

**Test:** `test_a_revocation_ends_a_download_from_the_cache_of_nginx` in `tests/ops/test_deployment.py`.

**Cost:** One round trip to the cluster for each 4 MiB, so at 100 ms a connection gets at most 42 MB/s. The slice under way is still sent whole. Caching the check was rejected, since its key would put tokens on the disk.
