"""A promotion without a stage follows the plan of the version that it names."""

import pytest

from fedpace.client.rollout import promote_version
from fedpace.errors import FedpaceError, InputError
from tests.support.rollout import change_channels, publish_update
from tests.support.stages import create_fleet
from tests.support.traffic import FAST_SETTINGS, call_admin, get_status, upload_and_resolve


@pytest.mark.parametrize("stage_count", [1, 2])
def test_node_refuses_another_version_in_every_stage_of_a_release(stage_count):
    coordinator = create_fleet()
    for _ in range(stage_count):
        change_channels(coordinator, "promote")
    publish_update(coordinator)
    with pytest.raises(InputError, match="promote or abort it first"):
        change_channels(coordinator, "promote", version=2)
    change_channels(coordinator, "promote", version=2, stage="")
    assert coordinator.state.inference_version == 2


def test_command_does_not_skip_the_plan_during_the_last_stage_of_a_release(start_cluster):
    plan = "rollout.stages=['10%']", "rollout.promotion=manual"
    connection = start_cluster(settings=[*FAST_SETTINGS, *plan]).connection
    upload_and_resolve(connection, "meter")
    call_admin(connection, promote_version)
    version = upload_and_resolve(connection, "meter").version
    with pytest.raises(FedpaceError, match="promote or abort it first"):
        call_admin(connection, lambda client: promote_version(client, version))
    assert get_status(connection).inference_version == 0
