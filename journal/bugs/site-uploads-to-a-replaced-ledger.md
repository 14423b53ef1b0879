# A site uploaded to a ledger that it had seen replaced

**Found by:** a model-run review of fixed seats.

**How it showed:** After a growth, the old host was rolled back whole, out of the others' reach. It gave a receipt for an upload that never counted.

**Cause:** Nothing on that host can tell it that it is outdated. A site knew only version numbers, so it noticed nothing while the old ledger's was as high.

**Fix:** The answer with the newest version names the ledgers that recoveries have replaced. A site keeps them in its folder, and sends them with every request.
A node that serves one of them answers that caller with 503, so it tries the next.

At first the site checked only that one answer itself. A model-run test showed that a push whose connection was cut went on at the old host, and that behind a balancer the open connection kept leading there.

**Still open:** A site that has not seen the new ledger, a push with curl, and hosts that went back to 0.7.0 or earlier. [The journal](../unseen-rollbacks.md) has the proof for the first.

**Test:** `test_a_site_sends_nothing_to_a_ledger_that_it_has_seen_replaced` in `tests/recovery/test_sites_as_witnesses.py`.

**Cost:** About 20 bytes for each recovery, in each request and in that answer. An operator who puts all hosts back on purpose, to before a recovery, must run `recover --from` once.
