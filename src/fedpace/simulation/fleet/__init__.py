"""A fleet of processes whose devices train, and talk to a real coordinator over sockets."""
