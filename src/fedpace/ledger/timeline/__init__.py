"""The bounded history that monitoring shows. It is part of the state, so every node has the same.

No decision of the ledger reads it. Snapshots hold it and `verify` compares them, so the code here
uses only sorting and IEEE 754 operations, and a change of a rule or constant needs a new format.
"""
