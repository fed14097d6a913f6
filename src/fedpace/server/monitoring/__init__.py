"""Status, problems, metrics and the dashboard."""
