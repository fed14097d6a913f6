"""Recomputes FedBuff's steps from the submitted payloads, without the product's replay code.

An update that the ledger lists once but the model contains twice, or not at all, shows here.
"""

from collections.abc import Mapping

import numpy as np

from tests.faults.checks.evidence import Evidence
from tests.faults.recording.payloads import generate_signs


def get_linear_versions(evidence: Evidence) -> list[int]:
    """Return the versions whose model is the parent's plus the weighted sum of their updates."""
    return [
        version
        for version, row in evidence.versions.items()
        if row.policy.name == "fedbuff"
        and version in evidence.applied_rows
        and version - 1 in evidence.versions
    ]


def compute_step_error(evidence: Evidence, version: int, models: Mapping[int, bytes]) -> float:
    """Return the largest difference from the expected model, in units of the rounding error."""
    parent, model = (np.frombuffer(models[number], "<f4") for number in (version - 1, version))
    expected, scales = parent.astype(np.float64), [0.0]
    for row in evidence.applied_rows[version]:
        key = (row.device_id, row.base_version), row.digest
        if key in evidence.submissions:
            update = evidence.submissions[key][1]
            scale = (row.weight or 0) * update.magnitude
            expected += scale * generate_signs(update.seed, len(model))
            scales.append(scale)
    # A few float32 roundings of the sum and the result.
    rounding_error = 2.0**-20 * (sum(scales) + np.abs(expected)) + 1e-37
    # Each weight is rounded to 24 bits of the largest term, but by at most 1%. These errors have
    # independent signs, so 7 times their norm is exceeded with a probability below 1e-10.
    term_errors = np.minimum(2.0**-23 * max(scales), 0.0102 * np.array(scales))
    rounding_error += min(term_errors.sum(), 7 * float(np.linalg.norm(term_errors)))
    return float((np.abs(model - expected) / rounding_error).max())
