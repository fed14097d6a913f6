"""What only earlier releases did. It is frozen, because their histories must replay bit for bit."""
