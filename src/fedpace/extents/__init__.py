"""Replicated, checksummed byte ranges: writes, reads, repair and the archive."""
