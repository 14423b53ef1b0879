"""The source of truth: a small transactional key-value store, on etcd or SQLite."""
