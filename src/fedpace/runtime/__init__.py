"""Clock, random source, executors, child processes and failpoints."""
