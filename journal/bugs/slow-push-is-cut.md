# A steady but slow push was cut and given up

**Found by:** a model-run test of links.

**How it showed:** At 96 kbit/s, behind a limit on bodies, a push exited with 4 after 116 s, though its link had carried 1.4 MB without a pause.

**Cause:** Progress was noted when a block entered the socket's buffers. They then took longer to empty than a request may be silent.

**Fix:** A request's watch asks the kernel how much is unacknowledged, and ends nothing while that changes. A proxy's buffers cannot be seen, so a body that was sent and never answered twice goes on in pieces of 64 KiB.
[The options](../proxies.md#slow-uplinks) are with those for other proxies. The call for macOS has not been run.

**Test:** `test_a_body_that_keeps_leaving_the_buffers_is_not_cut` and the one after it, in `tests/client/test_links.py`.

**Cost:** A push to a node that answers probes and never the push takes up to one more attempt before it gives up.
