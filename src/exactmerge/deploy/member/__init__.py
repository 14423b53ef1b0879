"""One etcd member of a ledger, under a supervisor. docs/ledger.md says how it starts."""
