"""The archive against Garage, an S3-compatible server, on loopback."""

import os
import secrets
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from fedpace.deployment.ports import find_free_ports
from fedpace.errors import UnavailableError
from fedpace.extents.archive import Archive
from fedpace.extents.checksum import compute_checksum
from fedpace.ledger.records import Extent
from tests.extents.test_erasure import check_erasure
from tests.support.maintained_cluster import StartMaintained
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external

_KEY_ID, _SECRET = f"GK{secrets.token_hex(12)}", secrets.token_hex(32)


@pytest.fixture(scope="module")
def endpoint(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    directory, (rpc_port, s3_port) = tmp_path_factory.mktemp("garage"), find_free_ports(2)
    config_path = directory / "garage.toml"
    config_path.write_text(f"""
        metadata_dir = "{directory}/metadata"
        data_dir = "{directory}/data"
        db_engine = "sqlite"
        replication_factor = 1
        rpc_bind_addr = "127.0.0.1:{rpc_port}"
        rpc_public_addr = "127.0.0.1:{rpc_port}"
        rpc_secret = "{secrets.token_hex(32)}"
        [s3_api]
        s3_region = "garage"
        api_bind_addr = "127.0.0.1:{s3_port}"
    """)
    command: list[str | Path] = ["garage", "-c", config_path]

    def run_garage(arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*command, *arguments.split()], capture_output=True, text=True, check=check
        )

    with subprocess.Popen([*command, "server"], stderr=subprocess.DEVNULL) as server:
        try:
            wait_until(lambda: run_garage("status", check=False).returncode == 0)
            node_id = run_garage("node id -q").stdout.partition("@")[0]
            run_garage(f"layout assign -z zone -c 1G {node_id}")
            run_garage("layout apply --version 1")
            run_garage("bucket create history")
            run_garage(f"key import --yes {_KEY_ID} {_SECRET}")
            run_garage(f"bucket allow --read --write history --key {_KEY_ID}")
            yield f"http://127.0.0.1:{s3_port}"
        finally:
            server.kill()


@pytest.fixture
def archive_url(endpoint: str, monkeypatch: pytest.MonkeyPatch) -> str:
    """With static credentials and no other AWS variable, the client contacts only `endpoint`."""
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", _KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", _SECRET)
    monkeypatch.setenv("AWS_METADATA_ENDPOINT", endpoint)
    return f"s3://history/{secrets.token_hex(4)}/model?endpoint={endpoint}&region=garage"


async def test_cluster_archives_to_s3(start_maintained: StartMaintained, archive_url: str) -> None:
    cluster = await start_maintained(max_file_bytes=20_000)
    await cluster.check_archive_round_trip(archive_url)


async def test_part_of_a_multipart_upload_is_readable(archive_url: str) -> None:
    archive, data = Archive(archive_url), os.urandom(20 << 20)
    await archive.write_range("file-1", 4096, memoryview(data))
    expected = data[5_000_000:6_000_000]
    extent = Extent("file-1", 4096 + 5_000_000, len(expected), compute_checksum(expected), ())
    assert await archive.read_extent(extent) == expected
    assert (
        await archive.read_extent(Extent("file-", 4096, 1, compute_checksum(data[:1]), ())) is None
    )


async def test_wrong_secret_or_bucket_is_an_outage_not_a_loss(
    archive_url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    extent = Extent("file-1", 0, 1, 0, ())
    with pytest.raises(UnavailableError, match="archive_url"):
        await Archive(archive_url.replace("history", "other")).read_extent(extent)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "0" * 64)
    with pytest.raises(UnavailableError, match="archive_url"):
        await Archive(archive_url).read_extent(extent)


async def test_listing_continues_past_its_first_page_of_1000(archive_url: str) -> None:
    archive = Archive(archive_url)
    for offset in range(1001):
        await archive.write_range("file-1", offset, memoryview(b"x"))
    assert await archive.read_extent(Extent("file-1", 1000, 1, compute_checksum(b"x"), ())) == b"x"


async def test_expired_objects_are_deleted(
    start_maintained: StartMaintained, archive_url: str
) -> None:
    await check_erasure(await start_maintained(max_file_bytes=1), archive_url)
