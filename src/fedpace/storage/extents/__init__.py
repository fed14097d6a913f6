"""Replicated append-only files: writes, reads, repair, garbage collection and the archive."""
