"""Keeps three copies in two failure domains while nodes are absent, and reports on that."""
