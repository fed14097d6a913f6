"""Detection metrics and alarm thresholds, from the reports of the gate's validation trials.

It is part of the state machine, from format 4 on. Sums are of integers or correctly rounded, so
every node and every replay derives the same results. docs/guides/detection.md has the rules.
"""
