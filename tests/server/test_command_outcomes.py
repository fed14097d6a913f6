"""Each command has one effect and one audit entry, whatever is delayed, lost or repeated."""

import asyncio
import itertools
from contextlib import suppress

import msgspec
import pytest

from fedpace.client.rollout import abort_release, change_device_labels, promote_version
from fedpace.deployment.overrides import override_settings
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import FedpaceError
from fedpace.history.audit import iterate_attributions
from fedpace.history.reader import History, HistorySource
from fedpace.ledger import records
from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.tokens import REVOCATION_PREFIX, Role
from tests.support.traffic import FAST_SETTINGS, call_admin, upload_and_resolve

_ACTOR_NUMBERS = itertools.count()


def change_settings(client, *assignments):
    return client.change_settings(lambda settings: override_settings(settings, assignments))


async def start_next_release(client):
    await publish_versions(client, 1)
    await promote_version(client, stage="10%")


async def publish_versions(client, count):
    for _ in range(count):
        await asyncio.to_thread(upload_and_resolve, client.connection, "meter")


async def roll_back_and_seal(client):
    await client.roll_back(0)
    seal = (await client.open_history()).history.seals[-1]
    while (await client.open_history()).history.seals[-1] == seal:
        await publish_versions(client, 1)


@pytest.fixture(scope="module")
def shared_connection(start_module_cluster):
    plan = "rollout.stages=['10%', '50%', '90%']", "rollout.promotion=manual"
    settings = [*FAST_SETTINGS, *plan, "seal_bytes=1024", "validation.mode=off"]
    return start_module_cluster(settings=settings).connection


@pytest.fixture
def connection(shared_connection):
    """A pinned installation with a release at its first stage."""

    async def reset_state(client):
        client.connection = shared_connection
        await client.set_paused(False)
        await change_settings(client, "max_staleness=2")
        await change_device_labels(client, {"meter": ("region=north",)})
        await client.roll_back(0)
        await start_next_release(client)

    call_admin(shared_connection, reset_state)
    return shared_connection


async def run_interleaved(connection, command, other_command, *, is_answer_lost):
    """Run `other_command` before the first POST of `command`, or between it and its retry.

    Return the result or error of `command`, its audited actions, and whether the state changed
    after `other_command`.
    """
    name, states = f"operator{next(_ACTOR_NUMBERS)}", []
    token = connection.issuer.issue_token(Role.ADMINISTRATOR, name)
    async with (
        create_admin_client(connection, token=token) as client,
        create_admin_client(connection) as other,
    ):
        request_json, other.connection = client.request_json, connection

        async def read_state():
            metadata = await other.get_metadata()
            return metadata.control_epoch, metadata.labels.revision

        async def delay_request(method, *arguments):
            if method == "POST" and not states:
                if is_answer_lost:
                    await request_json(method, *arguments)
                await other_command(other)
                states.append(await read_state())
            return await request_json(method, *arguments)

        client.request_json = delay_request
        try:
            result = await command(client)
        except FedpaceError as error:
            result = error
        entries = [item async for item in iterate_attributions(await other.open_history())]
        actions = [item.action for item in entries if item.actor == f"administrator:{name}"]
        return result, actions, await read_state() != states[0]


@pytest.mark.parametrize(
    ("action", "command", "other_command"),
    [
        ("unpin", lambda client: client.unpin_model(), roll_back_and_seal),
        ("pin", lambda client: client.pin_model(), lambda client: client.unpin_model()),
        ("pause", lambda client: client.set_paused(True), lambda client: client.set_paused(False)),
        (
            "settings",
            lambda client: change_settings(client, "max_staleness=3"),
            lambda client: change_settings(client, "max_staleness=4"),
        ),
        (
            "labels",
            lambda client: change_device_labels(client, {"meter": ("region=south",)}),
            lambda client: change_device_labels(client, {"meter": ("region=west",)}),
        ),
        ("promote", promote_version, abort_release),
        ("abort", abort_release, lambda client: client.unpin_model()),
    ],
)
async def test_retry_after_a_lost_answer_does_not_undo_a_later_command(
    connection, action, command, other_command
):
    if action == "pin":
        async with create_admin_client(connection) as client:
            await client.unpin_model()
    outcome = await run_interleaved(connection, command, other_command, is_answer_lost=True)
    assert outcome == (None, [action], False)


async def test_retry_of_a_rollback_names_its_own_version(connection):
    async with create_admin_client(connection) as client:
        version = (await client.get_metadata()).version
    outcome = await run_interleaved(
        connection, lambda client: client.roll_back(0), roll_back_and_seal, is_answer_lost=True
    )
    assert outcome == (version + 1, ["rollback"], False)


async def roll_back_to_stable(client):
    return await client.roll_back((await client.get_metadata()).inference_version)


async def abort_and_train(client):
    await abort_release(client)
    await publish_versions(client, 3)


@pytest.mark.parametrize(
    ("command", "other_command"),
    [
        (roll_back_to_stable, abort_and_train),
        (lambda client: client.roll_back(0), lambda client: client.roll_back(0, is_pinned=False)),
        (lambda client: client.roll_back(0), lambda client: client.roll_back(0)),
        (promote_version, abort_release),
        (promote_version, lambda client: client.roll_back(0)),
        (abort_release, lambda client: promote_version(client, stage="")),
        (lambda client: client.unpin_model(), lambda client: client.roll_back(0)),
    ],
)
async def test_overtaken_command_fails_without_an_effect(connection, command, other_command):
    error, *effects = await run_interleaved(
        connection, command, other_command, is_answer_lost=False
    )
    assert isinstance(error, FedpaceError)
    assert effects == [[], False]


@pytest.mark.parametrize(
    ("expected_actions", "command", "other_command"),
    [
        ([], promote_version, promote_version),
        (["promote"], promote_version, lambda client: client.unpin_model()),
        (["unpin"], lambda client: client.unpin_model(), lambda client: client.set_paused(True)),
        (["pause"], lambda client: client.set_paused(True), lambda client: client.unpin_model()),
    ],
)
async def test_delayed_command_takes_its_step_at_most_once(
    connection, expected_actions, command, other_command
):
    outcome = await run_interleaved(connection, command, other_command, is_answer_lost=False)
    assert outcome == (None, expected_actions, bool(expected_actions))


@pytest.mark.parametrize("other_arguments", [{"stage": "90%"}, {"version": 1, "stage": "10%"}])
async def test_other_promotion_with_the_same_token_confirms_nothing(connection, other_arguments):
    async with create_admin_client(connection) as client, create_admin_client(connection) as other:
        other.connection, request_json, answers = connection, client.request_json, []
        version = await other.roll_back(0)
        await publish_versions(other, 2)
        arguments = other_arguments | {"version": version + other_arguments.get("version", 2)}

        async def delay_request(method, *items):
            if method == "POST" and not answers:
                await promote_version(other, **arguments)
                answers.append(await request_json(method, *items))
                return answers[0]
            return await request_json(method, *items)

        client.request_json = delay_request
        with suppress(FedpaceError):
            await promote_version(client)
    assert not answers[0].is_valid


async def test_delayed_promotion_needs_an_acceptance_that_still_holds(connection):
    async with create_admin_client(connection) as client:
        client.connection = connection
        await client.roll_back(0)
        await publish_versions(client, 1)
    error, *effects = await run_interleaved(
        connection, promote_version, lambda client: client.unpin_model(), is_answer_lost=False
    )
    assert ("no version waits" in str(error), effects) == (True, [[], False])


async def test_retry_of_a_self_revocation_is_confirmed_and_permits_nothing_else(connection):
    def build_revocation(identifier):
        keys = "administrator:leaver", f"{REVOCATION_PREFIX}{identifier}:administrator:leaver"
        return records.CredentialsRecord(minimum_generations=dict.fromkeys(keys, 1))

    token, record = connection.issuer.issue_token(Role.ADMINISTRATOR, "leaver"), build_revocation(1)
    async with create_admin_client(connection, token=token) as client:
        assert [await client.commit_record(record) for _ in range(2)] == [True, True]
        for other in [
            build_revocation(2),
            records.CredentialsRecord(minimum_generations={"administrator:leaver": 1}),
            records.PauseRecord(0, True),
        ]:
            with pytest.raises(RefusedError, match="revoked"):
                await client.commit_record(other)
        # The answer depends on no other entry, and nothing is committed.
        assert await client.commit_record(msgspec.structs.replace(record, current_key_id=1))
    later_token = connection.issuer.issue_token(Role.ADMINISTRATOR, "leaver", generation=1)
    async with create_admin_client(connection, token=later_token) as client:
        assert (await client.get_metadata()).current_key_id == 0
        await client.commit_record(records.CredentialsRecord(0, 0, {"administrator:leaver": 2}))
        with pytest.raises(RefusedError, match="revoked"):  # It could read that identifier.
            await client.commit_record(record)


async def test_audit_lists_only_the_first_copy_of_a_repeated_record():
    def attribute(record, actor, wall_seconds):
        attribution = records.Attribution(wall_seconds, actor, "node1", "action", "")
        return msgspec.structs.replace(record, attribution=attribution)

    revocation = records.CredentialsRecord(minimum_generations={"device:meter": 1})
    readmission = records.CredentialsRecord(minimum_generations={"readmission:meter": 1})
    listed = [
        attribute(revocation, "alice", 1.0),
        attribute(readmission, "bob", 2.0),
        attribute(readmission, "alice", 3.0),
        attribute(records.ReadRecord(None), "bob", 4.0),
        attribute(records.ReadRecord(None), "bob", 5000.0),
    ]
    # A paused node's append can be hours late. A retry through another node has another time.
    logged = [*listed[:4], attribute(revocation, "alice", 11.0), listed[3], listed[4], listed[0]]
    encoded = list(enumerate(map(records.encode_value, logged)))
    source = HistorySource(History([], encoded, 0, None, 0), None)
    entries = [entry async for entry in iterate_attributions(source)]
    assert entries[::-1] == [record.attribution for record in listed]


async def test_integer_replaces_an_equal_float_of_the_configuration(connection):
    async with create_admin_client(connection) as client:
        for text in ("2.0", "2"):
            await change_settings(client, f"jobs.configuration.epoch_count={text}")
            configuration = (await client.get_metadata()).settings.jobs.configuration
            assert repr(configuration["epoch_count"]) == text
