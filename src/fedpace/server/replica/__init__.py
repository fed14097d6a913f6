"""This node's copy of the ledger, look-ups in it, and calls to the other members."""
