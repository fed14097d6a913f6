"""Learning tasks: a model, each device's data, local training and held-out evaluation."""
