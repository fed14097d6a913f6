"""The default policy. `policy` composes the other modules; docs/policy.md has the formulas."""
