# The workers' CPU time per cycle

## Ticket keys

A node's processes share one random key for TLS session tickets, in memory only, and replace it every four hours.
