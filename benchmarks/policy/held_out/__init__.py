"""The held-out families. Whoever designs a policy does not read this package, or tune on it."""
