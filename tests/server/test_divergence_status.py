"""The operator must learn that the default policy of release 0.2.0 holds the model."""

import numpy as np

from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.installations import run_fedpace
from tests.support.traffic import get_status, upload_and_resolve

MODEL = ModelSchema((TensorSpec("weight", (16,)),)), np.arange(16, dtype=np.float32)
SETTINGS = ["minimum_interval_seconds=0", "maximum_interval_seconds=0.01", "policy.name=fedpace-2"]


def test_status_reports_diverging_jobs_until_guard_is_off(start_cluster):
    cluster = start_cluster(model=MODEL, settings=SETTINGS)

    def upload_and_get_codes(count):
        for index in range(count):
            upload_and_resolve(cluster.connection, "meter", 100.0 if index % 3 == 2 else 0.01)
        return [problem.code for problem in get_status(cluster.connection).problems]

    assert upload_and_get_codes(2) == []
    assert upload_and_get_codes(120) == ["training_diverges"]
    assignment = "policy.options.divergence_guard=false"
    run_fedpace("config", "set", cluster.directory, assignment, "--yes")
    assert upload_and_get_codes(2) == []
