"""A load generator that speaks the device protocol directly and checks every response."""
