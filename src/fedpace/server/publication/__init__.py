"""The publisher's jobs: versions, seals and evaluation."""
