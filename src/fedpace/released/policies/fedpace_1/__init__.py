"""The default policy of release 0.1.0. Frozen: histories of format 1 must replay bit for bit."""
