"""The deterministic virtual-clock engine, over the real ledger, aggregation and policy code."""
