# A region's cache gave a withdrawn merge to any site

**Found by:** a model-run test of the admin's roles, as a lead, and then a test with nginx.

**How it showed:** A site that was asked to score a held version fetched it through our nginx example, with `?model=ID`. After an exclusion and the publish, any site got the withdrawn merge from that URL. With the true one, that gives away the excluded update.

**Cause:** The example must ignore `Cache-Control: private`, and so also ignored a held file's `no-store`. That URL does not name the merge.

**Fix:** A node also sends `X-Accel-Expires: 0` with every answer that is `no-store`. nginx heeds that with the settings that are already deployed.

**Test:** `test_nginx_keeps_no_held_merge_that_it_could_serve_once_another_is_published` in `tests/ops/test_deployment.py`.

**Cost:** Each site that scores a held version fetches it over the long link. A cache keeps what it already has until a day after its last use.
