"""Numbers that the ledger, JSON or a step cannot represent."""

import pytest

from fedpace.deployment.layout import Layout
from fedpace.deployment.overrides import override_settings
from fedpace.errors import InputError
from fedpace.ledger.settings import Settings
from fedpace.policy.interface import PolicySpec
from fedpace.server import bootstrap
from fedpace.server.settings_check import validate_policy
from fedpace.simulation.scenario import load_scenario
from tests.support.installations import run_fedpace


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("policy.options.max_averaging_seconds", "inf"),
        ("policy.options.buffer_size", 2**64),
        ("retention.prune_after_versions", 2**64),
        ("validation.max_reports_per_hour", 1e-306),
        ("maximum_interval_seconds", 1e308),
    ],
)
def test_unrepresentable_setting_is_refused(key, value):
    with pytest.raises(InputError, match=key):
        override_settings(Settings(), ["policy.name=fedbuff", f"{key}={value}"])


@pytest.mark.parametrize("value", ["inf", "nan", 5e-324, 1e308])
def test_unrepresentable_node_limit_or_scenario_setting_is_refused(value):
    layout = Layout(node_assignments=[f"limits.device_requests_per_second={value}"])
    with pytest.raises(InputError, match="device_requests_per_second"):
        layout.create_config(*(members := layout.plan_members()), members)
    with pytest.raises(InputError, match="max_reports_per_hour"):
        load_scenario("demo", [f"coordinator.validation.max_reports_per_hour={value}"])


def test_infinity_that_an_earlier_release_stored_can_be_corrected(start_cluster, monkeypatch):
    monkeypatch.setattr(bootstrap, "validate_settings", lambda item: validate_policy(item.policy))
    policy = PolicySpec("fedbuff", {"max_averaging_seconds": float("inf")})
    directory = start_cluster(settings=Settings(policy)).directory
    run_fedpace("revoke", directory, "a", "--yes")
    run_fedpace("config", "set", directory, "policy.options.max_averaging_seconds=1234", "--yes")
    assert "1234" in run_fedpace("config", "show", directory).stdout


def test_next_version_that_would_fail_every_step_is_refused(start_cluster, tmp_path):
    run_fedpace("export", start_cluster().directory, tmp_path / "export")
    command = "import", tmp_path / "export", tmp_path / "new", "--next-version", 2 * 10**15
    assert "at most" in run_fedpace(*command, expected_status=1).stderr
