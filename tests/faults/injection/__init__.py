"""Node processes, and the faults that the harness injects into them."""
