"""The manual's way back: an earlier release imports its backup with this release's `admin/`."""

import msgspec
import pytest

from fedpace.deployment.credentials import TokenIssuer, create_credentials
from fedpace.deployment.launcher import LocalCluster
from fedpace.ledger.records import CredentialsRecord
from tests.support.installations import run_fedpace, send_request
from tests.support.ports import reserve_base_port


@pytest.mark.parametrize("old_release", [3, 4], indirect=True)
def test_import_of_an_earlier_release_keeps_later_revocations(old_release, tmp_path):
    with old_release.start_cluster(directory := tmp_path / "site", 1) as cluster:
        tokens = {name: cluster.connection.get_device_token(name) for name in ("stolen", "kept")}
        old_release.run_fedpace("export", directory, tmp_path / "backup")
    with LocalCluster(directory):
        run_fedpace("revoke", directory, "stolen", "--yes")
        run_fedpace("rotate-key", directory)
    arguments = "import", tmp_path / "backup", tmp_path / "new", "--next-version=1000"
    arguments += "--credentials-from", directory, f"--base-port={reserve_base_port()}"
    old_release.run_fedpace(*arguments)
    restored = LocalCluster(tmp_path / "new")
    try:
        restored.start_node("node1", old_release.environment)
        restored.wait_until_ready()
        statuses = [
            send_request(restored.connection, f"check-in/{name}", token=token).status
            for name, token in tokens.items()
        ]
    finally:
        restored.stop_nodes(timeout_seconds=0)
    assert statuses == [401, 200]

    (directory / "admin/token_state.json").unlink()
    assert "token_state.json is missing" in run_fedpace(*arguments, expected_status=1).stderr


def test_token_state_of_release_0_4_0_is_rewritten_without_its_new_field(tmp_path):
    create_credentials(tmp_path)
    state = CredentialsRecord(1, minimum_generations={"device:stolen": 1})
    (path := tmp_path / "token_state.json").write_bytes(msgspec.json.encode(state))
    TokenIssuer(tmp_path)
    assert "attribution" not in path.read_text()
    assert TokenIssuer(tmp_path).state == state
