"""Seals, checkpoints, lineage, export and verification."""
