"""A confirmed control command holds, whichever node receives it and whatever was delayed."""

import msgspec
import pytest

from fedpace.ledger.records import PauseRecord, SettingsRecord
from tests.support.installations import send_request
from tests.support.traffic import call_admin


@pytest.mark.parametrize("command", ["resume", "config set"])
def test_command_that_changes_nothing_voids_a_delayed_one(start_cluster, command):
    async def run_commands(client):
        metadata = await client.get_metadata()
        if command == "resume":
            delayed = PauseRecord(metadata.control_epoch, True)
            await client.set_paused(False)
        else:
            settings = msgspec.structs.replace(metadata.settings, max_staleness=1)
            delayed = SettingsRecord(metadata.control_epoch, settings)
            await client.change_settings(lambda settings: settings)
        return await client.commit_record(delayed)

    assert call_admin(start_cluster().connection, run_commands) is False


def test_non_voter_without_the_hook_leaves_the_settings_to_a_voter(start_cluster):
    connection = start_cluster(node_count=4).connection
    metadata = call_admin(connection, lambda client: client.get_metadata())
    evaluation = msgspec.structs.replace(metadata.settings.evaluation, hook="absent:score")
    settings = msgspec.structs.replace(metadata.settings, evaluation=evaluation)
    options = {
        "token": connection.admin_token,
        "method": "POST",
        "body": msgspec.json.encode(SettingsRecord(metadata.control_epoch, settings)),
    }
    assert send_request(connection, "admin/records", node_name="node4", **options).status == 503
    assert send_request(connection, "admin/records", node_name="node1", **options).status == 400
