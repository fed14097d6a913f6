"""Labels, channels and job control: the part of the state machine that treats devices differently.

It shares the layer of `fedpace.ledger`, and has no I/O.
"""
