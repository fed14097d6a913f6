"""Nodes on capped links, in network namespaces of one machine. See journal/capped-links.md."""
