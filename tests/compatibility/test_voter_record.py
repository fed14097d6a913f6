"""A voter that is promoted during a rolling upgrade logs a record that earlier nodes can read."""

from unittest.mock import AsyncMock, Mock

import pytest

from fedpace.log.etcd.roster import create_roster
from fedpace.server.redundancy import voter_role
from tests.support.etcd_cluster import NAMES, create_voter

DECODE_RECORD = """
import sys
from fedpace.ledger.records import decode_record
print(*(voter.name for voter in decode_record(bytes.fromhex(sys.argv[1])).voters))
"""


@pytest.mark.parametrize("old_release", [4], indirect=True)
async def test_old_node_reads_the_announcement_of_an_upgraded_voter(
    old_release, tmp_path, monkeypatch
):
    monkeypatch.setattr(voter_role, "EtcdSupervisor", lambda _, **options: options)
    log, directory = Mock(append_record=AsyncMock()), Mock(credentials_directory=tmp_path)
    options = voter_role.create_supervisor(directory, Mock(), log, Mock(), Mock())
    await options["announce_roster"](create_roster(map(create_voter, NAMES)), 1.0)
    (data,) = log.append_record.await_args.args
    assert old_release.run_python("-c", DECODE_RECORD, data.hex()).split() == list(NAMES)
