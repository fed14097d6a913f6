"""Tokens and the authenticator, without a node."""

import base64
import hashlib
import hmac
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedpace.deployment.credentials import write_root_secret
from fedpace.errors import InputError
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.protocol.tokens import Claims, Role, create_token, derive_role_key, verify_token
from fedpace.server.authentication import ROOT_SECRET_NAME, Authenticator

SECRET = bytes(range(32))


@pytest.fixture(scope="module")
def authenticator(tmp_path_factory):
    directory = tmp_path_factory.mktemp("credentials")
    write_root_secret(directory, SECRET)
    return Authenticator(directory)


def create_metadata(minimum_key_id=0, minimum_generations=None):
    return SimpleNamespace(
        minimum_key_id=minimum_key_id, minimum_generations=minimum_generations or {}
    )


def create_header(*claims):
    return f"Bearer {create_token(SECRET, Claims(*claims))}"


def get_reason(authorize, *arguments, **keywords):
    try:
        authorize(*arguments, **keywords)
    except RefusedError as error:
        return error.reason
    return None


def test_token_follows_the_documented_derivation():
    fleet_key = hmac.new(SECRET, b"device.2", hashlib.sha256).digest()
    claims = "device.2.5.bWV0ZXItMQ"
    signature = hmac.new(fleet_key, claims.encode(), hashlib.sha256).hexdigest()[:32]
    assert create_token(SECRET, Claims(Role.DEVICE, "meter-1", 2, 5)) == f"{claims}.{signature}"


@pytest.mark.parametrize(
    ("role", "expected"),
    [  # Own device, other device, any device, read-only administration, administration.
        (Role.DEVICE, [True, False, True, False, False]),
        (Role.GATEWAY, [True, True, True, False, False]),
        (Role.MONITOR, [False, False, False, True, False]),
        (Role.ADMINISTRATOR, [True, True, True, True, True]),
    ],
)
def test_role_grants_exactly_its_permissions(authenticator, role, expected):
    arguments = create_metadata(), create_header(role, "a")
    reasons = [
        get_reason(authenticator.authorize_device, *arguments, device_id)
        for device_id in ("a", "b", None)
    ] + [
        get_reason(authenticator.authorize_administrator, *arguments, read_only=read_only)
        for read_only in (True, False)
    ]
    assert reasons == [None if is_allowed else Reason.FORBIDDEN for is_allowed in expected]


def test_revocation_affects_only_earlier_generations_of_one_subject(authenticator):
    metadata = create_metadata(minimum_generations={"device:a": 1})
    for claims, expected in [
        ((Role.DEVICE, "a", 0, 0), Reason.UNAUTHENTICATED),
        ((Role.DEVICE, "a", 0, 1), None),
        ((Role.DEVICE, "b", 0, 0), None),
        ((Role.GATEWAY, "a", 0, 0), None),
    ]:
        header = create_header(*claims)
        assert get_reason(authenticator.authorize_device, metadata, header, None) == expected


def test_retired_key_is_refused_for_devices_and_gateways_only(authenticator):
    metadata = create_metadata(minimum_key_id=1)
    for claims, expected in [
        ((Role.DEVICE, "a", 0), Reason.UNAUTHENTICATED),
        ((Role.GATEWAY, "a", 0), Reason.UNAUTHENTICATED),
        ((Role.DEVICE, "a", 1), None),
        ((Role.ADMINISTRATOR, "a", 0), None),
    ]:
        header = create_header(*claims)
        assert get_reason(authenticator.authorize_device, metadata, header, None) == expected


def test_basic_authentication_reads_but_changes_nothing(authenticator):
    token = create_token(SECRET, Claims(Role.ADMINISTRATOR, "a"))
    header = "basic " + base64.b64encode(f"anyone:{token}".encode()).decode()
    authenticator.authorize_administrator(create_metadata(), header, read_only=True)
    reason = get_reason(authenticator.authorize_administrator, create_metadata(), header)
    assert reason == Reason.UNAUTHENTICATED
    reason = get_reason(authenticator.authorize_device, create_metadata(), header, "a")
    assert reason == Reason.UNAUTHENTICATED


@pytest.mark.parametrize("claims", ["administrator.0.0.YQ", "device.1.0.YQ"])
def test_fleet_key_signs_for_no_other_role_or_key_id(claims):
    signature = hmac.digest(derive_role_key(SECRET, Role.DEVICE, 0), claims.encode(), "sha256")
    assert verify_token(SECRET, f"{claims}.{signature[:16].hex()}") is None


def test_token_with_any_character_changed_or_removed_is_refused():
    token = create_token(SECRET, Claims(Role.DEVICE, "meter-1"))
    for index, character in enumerate(token):
        replacement = "1" if character != "1" else "2"
        assert verify_token(SECRET, token[:index] + replacement + token[index + 1 :]) is None
        assert verify_token(SECRET, token[:index] + token[index + 1 :]) is None


def test_refusal_does_not_repeat_the_token(authenticator):
    token = create_token(b"x" * 32, Claims(Role.DEVICE, "a"))
    with pytest.raises(RefusedError) as raised:
        authenticator.authorize_device(create_metadata(), f"Bearer {token}", "a")
    assert token[-32:] not in str(raised.value)


@settings(derandomize=True, deadline=None)
@given(st.sampled_from(Role), st.text(min_size=1), st.integers(0, 999), st.integers(0, 999))
def test_claims_survive_a_round_trip(role, name, key_id, generation):
    claims = Claims(role, name, key_id, generation)
    assert verify_token(SECRET, create_token(SECRET, claims)) == claims


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.sampled_from(["", "Bearer ", "Basic ", "Bearer device.0.0.", "Basic Og"]), st.text())
def test_arbitrary_header_is_unauthenticated(authenticator, prefix, text):
    reason = get_reason(authenticator.authorize_device, create_metadata(), prefix + text, None)
    assert reason == Reason.UNAUTHENTICATED


@pytest.mark.parametrize("content", [b"", b"abcd", b"z" * 64, b"\xff" * 64])
def test_damaged_root_secret_is_named(tmp_path, content):
    (tmp_path / ROOT_SECRET_NAME).write_bytes(content)
    with pytest.raises(InputError, match=r"root\.key must hold 64 hexadecimal digits"):
        Authenticator(tmp_path)
