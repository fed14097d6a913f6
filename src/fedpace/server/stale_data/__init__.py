"""Detects a ledger that lacks records which it once had, as after the restoration of a copy."""
