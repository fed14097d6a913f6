"""Replica scans, scrubbing, archiving, retention and garbage collection."""
