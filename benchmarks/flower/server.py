"""Runs `start_server` with stock FedAvg, and prints the Unix time and size of each round.

Arguments: ADDRESS CLIENT_COUNT PARAMETER_COUNT.
"""

import sys
import time

import numpy as np
from flwr.common import ndarrays_to_parameters
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg


def report_round(metrics: list[object]) -> dict[str, float]:
    print(time.time(), len(metrics), flush=True)
    return {}


def main() -> None:
    address, client_count, parameter_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    weights = np.random.default_rng(0).normal(size=parameter_count).astype(np.float32)
    strategy = FedAvg(
        fraction_evaluate=0.0,
        min_fit_clients=client_count,
        min_available_clients=client_count,
        initial_parameters=ndarrays_to_parameters([weights]),
        fit_metrics_aggregation_fn=report_round,
    )
    start_server(server_address=address, config=ServerConfig(num_rounds=10**9), strategy=strategy)


if __name__ == "__main__":
    main()
