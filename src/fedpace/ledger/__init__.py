"""Ledger records and the deterministic state machine. No I/O; time is an argument."""
