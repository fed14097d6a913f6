"""A durable, staleness-aware training coordinator for large fleets of slow devices."""
