"""What a fleet that trains `recording.task` is served, judged by the task's true loss."""

import bisect
import math

import numpy as np

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.recording import task

_MAX_LOSS_RATIO = 1.05


def check_served_models(evidence: Evidence) -> Verdict:
    """Constants keep their bits, and the served loss falls and never rises by over 5%.

    A rise counts from the lowest loss that was served since the last rollback.
    """
    verdict, losses = Verdict(), dict[str | None, float]()
    for request in evidence.downloads:
        if request.response.weights:
            weights = np.frombuffer(request.response.weights, "<f4")
            constants = weights[task.TRAINED_COUNT :]
            verdict.require(
                constants.tobytes() == task.CONSTANTS.tobytes(),
                "a value changed without an update",
                request.version,
                constants,
            )
            losses[request.response.digest] = task.compute_fleet_loss(weights)
    served_losses = {
        reply.inference_version: losses[reply.inference_digest]
        for reply in (request.response for request in evidence.requests)
        if reply.inference_version is not None and reply.inference_digest in losses
    }
    rollbacks = [
        row.version for row in evidence.history.versions if row.restored_version is not None
    ]
    lowest_losses: dict[int, float] = {}  # By the number of earlier rollbacks.
    for version, loss in sorted(served_losses.items()):
        period = bisect.bisect(rollbacks, version)
        lowest_losses[period] = min(loss, lowest_losses.get(period, loss))
        verdict.require(
            loss <= _MAX_LOSS_RATIO * lowest_losses[period],
            "the served version's loss is over 5% above the lowest since the last rollback",
            version,
            loss,
            lowest_losses[period],
        )
    loss = min(lowest_losses.values(), default=math.inf)
    verdict.require(
        loss <= task.TARGET_LOSS, "no served version reached TARGET_LOSS", loss, task.TARGET_LOSS
    )
    return verdict
