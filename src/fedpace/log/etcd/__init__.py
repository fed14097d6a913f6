"""The ledger log on etcd, and the supervisor that gates every start of a member."""
