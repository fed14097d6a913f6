"""Worker processes, which serve connections so that a node can use more than one core."""
