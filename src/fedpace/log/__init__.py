"""The ordered ledger log: SQLite and etcd."""
