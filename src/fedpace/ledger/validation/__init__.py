"""The validation gate: a version is served only if devices report that it is better."""
