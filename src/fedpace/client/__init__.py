"""Device and administration clients."""
