"""Derives quality, problems and the dashboard from the ledger state. No I/O."""
