"""Stops an embedded node that runs from an old copy of its directory."""
