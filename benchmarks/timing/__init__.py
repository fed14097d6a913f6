"""Where the time of a run on several machines goes. See journal/where-time-goes.md."""
