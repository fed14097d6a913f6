"""From pending updates to a publication record, and replay. No I/O."""
