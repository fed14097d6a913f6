"""The validation gate of formats 2 and 3. `fedpace.serving` replaces it."""
