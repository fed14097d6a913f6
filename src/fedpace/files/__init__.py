"""Readers for CSV, TOML and text files."""
