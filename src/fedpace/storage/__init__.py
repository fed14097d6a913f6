"""Ledger logs, replicated extents, sealed history and the archive."""
