"""What deadlines, admission and compact transfers gain, and what they cost."""
