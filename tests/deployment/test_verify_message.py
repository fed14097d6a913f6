"""`fedpace verify` claims only what it has recomputed."""

from tests.support.installations import run_fedpace
from tests.support.traffic import FAST_SETTINGS, upload_and_resolve


def test_history_of_one_version_is_not_reported_as_reproduced(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    assert run_fedpace("verify", cluster.directory).stdout.startswith("No version was recomputed")
    upload_and_resolve(cluster.connection, "meter")
    assert run_fedpace("verify", cluster.directory).stdout.startswith("Reproduced versions 0 to 1")
