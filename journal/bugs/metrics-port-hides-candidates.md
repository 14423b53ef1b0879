# A port for etcd's metrics hid candidates from `recover`

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** With `ETCD_LISTEN_METRICS_URLS` set, a restored snapshot and all retired data were unreadable while the member ran.

**Cause:** The scratch etcd inherited the variable, and asked for the member's port.

**Fix:** Only the member's own etcd inherits `ETCD_` variables.

**Test:** `test_retired_data_is_read_beside_an_etcd_that_has_a_port_for_metrics` in `tests/ledger/test_founding.py`.

**Cost:** None.
