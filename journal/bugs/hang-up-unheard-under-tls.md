# Under TLS a site does not hear a proxy's hang-up

**Found by:** a model-run test of resumed uploads, through a TCP proxy that stopped reading once and sent a FIN.

**How it showed:** The receipt came after 50 s with TLS, and after 2.7 s without. 0.10.1 takes 50 s too. After a reset, which a node sends, it takes 0.8 s. Nothing is lost.

**Cause:** `Outflow.abort_if_hung_up` asks whether the transport is closing. uvloop's TLS transport says no while it has bytes to send. Probes are answered, so the site takes the node for a busy one.

**Fix:** Open. The socket's own TCP state would show the FIN, but Linux and macOS are asked for it in different ways.

**Test:** `tests/client/test_hang_up_under_tls.py`.
