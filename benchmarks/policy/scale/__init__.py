"""The suite at the scale of a real fleet: 20,000 to 120,000 devices, on synthetic data."""
