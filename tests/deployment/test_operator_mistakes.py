"""Wrong directories, wrong output paths and nodes that are not running."""

import re
import socket
from dataclasses import replace

import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.node_files import find_node_directory
from fedpace.deployment.sources import load_and_probe_connection
from fedpace.errors import InputError
from tests.support.installations import create_test_installation, run_fedpace


@pytest.fixture
def directory(tmp_path):
    create_test_installation(tmp_path / "site")
    return tmp_path / "site"


@pytest.mark.parametrize(
    ("load_directory", "relative_path"),
    [(load_connection, "site/node1"), (load_connection, "."), (find_node_directory, "site/admin")],
)
def test_wrong_directory_suggests_the_installation(directory, load_directory, relative_path):
    with pytest.raises(InputError, match=f"such as {re.escape(str(directory))}$"):
        load_directory(directory.parent / relative_path)


def test_missing_directory_is_reported_as_missing(tmp_path):
    with pytest.raises(InputError, match="stie is not a directory"):
        load_connection(tmp_path / "stie")


def test_warning_appears_only_while_no_node_listens(directory, capsys):
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        replace(load_connection(directory), node_urls={"node1": url}).save_file()
        load_and_probe_connection(directory)
        assert f"No node is listening at {url}" in capsys.readouterr().err
        listener.listen()
        load_and_probe_connection(directory)
        assert capsys.readouterr().err == ""


def test_enroll_names_an_output_in_a_missing_directory(directory, tmp_path):
    (source := tmp_path / "meters.csv").write_text("meter_id\n17\n")
    output = tmp_path / "missing" / "tokens.csv"
    result = run_fedpace("enroll", directory, source, output, expected_status=1)
    assert f"existing directory, got {output}" in result.stderr
