"""What decides which uploads and versions count: a small transactional key-value store, on etcd or SQLite."""
