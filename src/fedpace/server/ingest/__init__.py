"""From an upload request to a durable segment and its receipt."""
