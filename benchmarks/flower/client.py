"""Runs Flower clients that return the received weights without decoding them.

Arguments: ADDRESS CLIENT_COUNT.
"""

import sys
import threading

from flwr.client import Client, start_client
from flwr.common import Code, FitIns, FitRes, Status


class EchoClient(Client):
    def fit(self, ins: FitIns) -> FitRes:
        return FitRes(Status(Code.OK, ""), ins.parameters, num_examples=64, metrics={})


def main() -> None:
    address, client_count = sys.argv[1], int(sys.argv[2])
    for _ in range(client_count):
        options = {"server_address": address, "client": EchoClient(), "insecure": True}
        threading.Thread(target=start_client, kwargs=options).start()


if __name__ == "__main__":
    main()
