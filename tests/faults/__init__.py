"""Black-box fault tests: record client histories under faults, and check each guarantee.

`recording` drives the device API, `injection` runs and breaks the nodes, and `checks` compares
the recorded history with the exported ledger. docs/reference/guarantees.md numbers the guarantees.
"""
