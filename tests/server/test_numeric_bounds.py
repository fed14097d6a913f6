"""Each numeric setting and policy option at its least and its greatest value."""

import math
from contextlib import suppress

import msgspec
import pytest

from fedpace.deployment.overrides import override_settings
from fedpace.errors import InputError
from fedpace.ledger.settings import Settings
from tests.support.installations import restart_node, send_request
from tests.support.raw_device import RawDevice, create_payload
from tests.support.traffic import call_admin

INTEGERS = [0, 1, 2, 1024, 10**6, 256 << 20, 2**32 - 1, 10**12, 2**53, 2**63 - 1, 2**64]
CANDIDATES = sorted([*INTEGERS, 5e-324, 1e-30, math.nextafter(1, 0), 16, 1e30, 1e308, math.inf])
POLICIES = {
    "default": [],
    "fedbuff": [
        "policy.name=fedbuff",
        "policy.options.optimizer=adam",
        "policy.options.averaging_fraction=0.5",
    ],
    "fedasync": ["policy.name=fedasync", "policy.options.discount=hinge"],
}


def list_keys(table, prefix=""):
    for name, value in table.items():
        if isinstance(value, dict):
            yield from list_keys(value, f"{prefix}{name}.")
        elif type(value) in (int, float) or value == "policy":
            yield prefix + name


def list_accepted_settings(settings, key):
    accepted = []
    for value in CANDIDATES:
        with suppress(InputError):
            accepted.append(override_settings(settings, [f"{key}={value}"]))
    return accepted


def set_settings(cluster, settings):
    call_admin(cluster.connection, lambda client: client.change_settings(lambda _: settings))


def check_node(cluster, device_id):
    """Resolve an update, and read every report. A pause publishes whatever the pace is."""
    connection = cluster.connection
    device = RawDevice(connection, device_id)
    response = device.upload_payload(base := device.check_in(), create_payload())
    call_admin(connection, lambda client: client.set_paused(True))
    outcome = device.wait_for_outcome(base) if response.status == 200 else response.decode_json()
    call_admin(connection, lambda client: client.set_paused(False))
    call_admin(connection, lambda client: client.get_status())
    call_admin(connection, lambda client: client.list_versions(5, None))
    for path in ("/metrics", "/dashboard"):
        assert send_request(connection, path, token=connection.admin_token).status == 200
    return outcome.get("reason") or outcome["status"]


@pytest.mark.parametrize("index", [0, -1], ids=["least", "greatest"])
@pytest.mark.parametrize("policy", POLICIES)
def test_bound_survives_a_step_a_restart_and_the_administration_api(start_cluster, policy, index):
    defaults = override_settings(Settings(), POLICIES[policy]).resolve_defaults()
    cluster = start_cluster(settings=defaults)
    for key in list_keys(msgspec.to_builtins(defaults)):
        if policy != "default" and not key.startswith("policy."):
            continue
        settings = list_accepted_settings(defaults, key)[index]
        set_settings(cluster, settings)
        expected = "norm_too_large" if settings.max_update_norm < 1e-6 else "applied"
        if settings.minimum_device_count > 1:
            expected = "precondition_failed"
        assert check_node(cluster, f"{key} first") == expected, key
        restart_node(cluster, "node1")
        assert check_node(cluster, f"{key} second") == expected, key
        assert "Traceback" not in cluster.get_log_path("node1").read_text(), key
