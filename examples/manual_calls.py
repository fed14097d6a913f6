"""A device's loop with the methods of DeviceClient, instead of `run_device`."""

import time

from fedpace.errors import UnavailableError
from fedpace.protocol.reasons import RefusedError

OBSOLETE_REASONS = {"too_stale", "superseded", "conflict", "unknown_base", "not_found", "pruned"}


def run_cycles(client, train_in_place):
    schema = client.get_schema()
    while True:
        try:
            if (check_in := client.check_in(features=["compact"])).action == "wait":
                time.sleep(check_in.retry_after_seconds)
                continue
            model = client.download_model(check_in)
            weights = model.weights.copy()
            count, base_loss = train_in_place(schema.split_vector(weights))
            delta = weights - model.weights
            client.upload_update(model, delta, sample_count=count, training_loss=base_loss)
        except UnavailableError as error:
            time.sleep(error.retry_after_seconds)
        except RefusedError as error:  # After a rollback, every update in progress is too stale.
            if error.reason not in OBSOLETE_REASONS:
                raise
