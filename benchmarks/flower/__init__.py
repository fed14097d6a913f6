"""Flower's synchronous FedAvg server as a peer. `server` and `client` run in its environment."""
