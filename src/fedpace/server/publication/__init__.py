"""The publisher's duties: versions, seals and evaluation."""
