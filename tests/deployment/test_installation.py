"""Initialization and the configuration files, without a running node."""

import contextlib
import stat
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedpace.deployment.connection import load_connection
from fedpace.deployment.installation import create_installation
from fedpace.deployment.layout import Layout
from fedpace.deployment.node_files import find_node_directory, load_node_config
from fedpace.deployment.overrides import override_settings
from fedpace.errors import InputError
from fedpace.ledger.settings import Settings
from fedpace.server.directory import NodeDirectory
from tests.support.installations import create_test_installation, run_fedpace


@pytest.fixture(scope="module")
def template(tmp_path_factory):
    directory = tmp_path_factory.mktemp("template")
    create_test_installation(directory, node_count=3)
    return directory


def test_init_gives_each_host_tls_and_keeps_secrets_private(tmp_path):
    hosts = "a.example, b.example,2001:db8::1,a.example"
    result = run_fedpace("init", tmp_path, "--hosts", hosts, "--parameter-count", 8)
    assert load_connection(tmp_path).node_urls == {
        "node1": "https://a.example:8700",
        "node2": "https://b.example:8700",
        "node3": "https://[2001:db8::1]:8700",
        "node4": "https://a.example:8710",
    }
    config = load_node_config(NodeDirectory(tmp_path / "node4"))
    assert [voter.name for voter in config.get_voters()] == ["node1", "node2", "node3"]
    assert list(tmp_path.rglob("ca.key")) == [tmp_path / "admin" / "ca.key"]
    for path in [*tmp_path.rglob("*.key"), *tmp_path.rglob("*.token")]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert path.read_text().strip() not in result.stdout + result.stderr


@pytest.mark.parametrize(
    ("host", "tls", "scheme"),
    [
        ("127.0.0.1", "auto", "http"),
        ("localhost", "auto", "http"),
        ("127.0.0.1", "on", "https"),
        ("192.0.2.1", "auto", "https"),
        ("192.0.2.1", "proxy", "http"),
    ],
)
def test_tls_is_on_except_on_loopback_or_behind_a_proxy(host, tls, scheme):
    layout = Layout(hosts=[host], tls=tls)
    members = layout.plan_members()
    assert layout.create_config(members[0], members).get_url() == f"{scheme}://{host}:8700"


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--set", "max_stalenes=5"], "unknown field `max_stalenes`"),
        (["--set", "max_staleness=-1"], "max_staleness"),
        (["--set", "policy.name=unknown"], "'unknown'"),
        (["--node-set", "limits.upload_memory_bytes=0"], "upload_memory_bytes"),
        (["--nodes", 2], "must be 1 or between 3"),
        (["--nodes", 3, "--hosts", "a,b"], "expected 3 hosts"),
        (["--hosts", "a.example:8700"], "without a port"),
        (["--hosts", "0.0.0.0"], "other nodes can reach"),
        (["--nodes", 3, "--base-port", 65530], "between 1 and 65535"),
        (["--name", "a/b"], "model_name"),
        (["--task", "autoencoder"], "only one of"),
    ],
)
def test_init_names_the_invalid_argument_and_writes_nothing(tmp_path, arguments, expected):
    result = run_fedpace("init", tmp_path, "--parameter-count", 8, *arguments, expected_status=1)
    assert expected in result.stderr
    assert not any(tmp_path.iterdir())


def test_init_never_overwrites_an_installation(template):
    secret = (template / "admin" / "root.key").read_bytes()
    with pytest.raises(InputError, match="not empty"):
        create_test_installation(template)
    assert (template / "admin" / "root.key").read_bytes() == secret


def test_failed_initialization_leaves_the_directory_empty(tmp_path):
    with pytest.raises(OSError), create_installation(tmp_path, model_name="a", layout=Layout()):
        raise OSError("disk full")
    assert not any(tmp_path.iterdir())


def test_installation_can_reuse_credentials(template, tmp_path):
    old = load_connection(template)
    with create_installation(tmp_path, model_name="a", layout=Layout(), credentials_from=template):
        pass
    new = load_connection(tmp_path)
    assert new.get_device_token("meter") == old.get_device_token("meter")
    assert new.authority_path.read_bytes() == old.authority_path.read_bytes()


def test_changing_the_policy_drops_the_old_options():
    old = override_settings(Settings(), ["policy.name=fedbuff", "policy.options.buffer_size=7"])
    assert override_settings(old, ["max_staleness=3"]).policy.options == {"buffer_size": 7}
    assert override_settings(old, ["policy.name=fedasync"]).policy.options == {}


def test_serving_a_cluster_directory_says_what_to_do(template):
    with pytest.raises(InputError, match="fedpace cluster up"):
        find_node_directory(template)


def test_node_file_saved_on_windows_gives_the_same_configuration(template, tmp_path):
    source, copy = NodeDirectory(template / "node1"), NodeDirectory(tmp_path)
    text = source.config_path.read_text()
    copy.config_path.write_text(f"\n{text}\n\n", encoding="utf-8-sig", newline="\r\n")
    assert load_node_config(copy) == load_node_config(source)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("bind_host", "bind", "unknown field `bind`"),
        ('tls = "auto"', 'tls = "off"', "tls"),
        ("device_request_burst = ", "device_request_burst = -", "device_request_burst"),
        ("etcd_peer_port", "# etcd_peer_port", "etcd ports"),
        ('name = "node2"', 'name = "node1"', "unique"),
        ("[limits]", "[limits", "invalid TOML"),
    ],
)
def test_invalid_node_file_names_the_cause(template, tmp_path, old, new, expected):
    text = (template / "node1" / "node.toml").read_text()
    (tmp_path / "node.toml").write_text(text.replace(old, new))
    with pytest.raises(InputError, match=f"node.toml.*{expected}"):
        load_node_config(NodeDirectory(tmp_path))


_TOML_FRAGMENTS = st.sampled_from([b"-", b"nan", b'"', b"[", b"\n", b"9" * 30, b"#", b"\xff", b""])


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.booleans(), st.integers(0, 2000), st.integers(0, 12), _TOML_FRAGMENTS | st.binary())
def test_mutated_configuration_loads_or_raises_input_error(
    template, is_node, offset, length, replacement
):
    source = template / ("node1/node.toml" if is_node else "admin/connection.toml")
    content, directory = source.read_bytes(), template / "mutated"
    offset %= len(content)
    directory.mkdir(exist_ok=True)
    (directory / source.name).write_bytes(
        content[:offset] + replacement + content[offset + length :]
    )
    try:
        with contextlib.suppress(InputError):
            if is_node:
                assert load_node_config(NodeDirectory(directory)).get_url()
            else:
                assert load_connection(directory).urls
    finally:
        (directory / source.name).unlink()


def test_every_configuration_key_is_documented(template):
    def list_keys(table, prefix=""):
        for key, value in table.items():
            if isinstance(value, dict):
                yield from list_keys(value, f"{prefix}{key}.")
            else:
                yield prefix + key

    page = (Path(__file__).parents[2] / "docs/reference/settings.md").read_text()
    structures = Settings(), load_node_config(NodeDirectory(template / "node1"))
    keys = [key for item in structures for key in list_keys(msgspec.to_builtins(item))]
    assert [key for key in keys if f"`{key}`" not in page and "policy.options" not in key] == []
