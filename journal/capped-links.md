# Capped links

`python -m benchmarks links` measures goodput and the intervals between versions on full links.
