from types import SimpleNamespace

from fedpace.errors import UnavailableError
from fedpace.ledger.records import encode_value
from fedpace.server.replica.heartbeats import Heartbeat, HeartbeatMonitor, select_members
from fedpace.transport.peers import PeerStoppedError


async def test_only_a_refused_connection_shows_that_a_member_has_stopped():
    monitor, member = HeartbeatMonitor(None, None), SimpleNamespace(name="peer")

    async def probe_member(error_type):
        async def call(*_, timeout_seconds):
            if error_type is not None:
                raise error_type("the heartbeat failed")
            return encode_value(Heartbeat(can_publish=True))

        await monitor._probe_member(SimpleNamespace(call=call), member)
        return monitor.is_reachable("peer"), monitor.is_stopped("peer")

    assert await probe_member(PeerStoppedError) == (False, True)
    assert await probe_member(UnavailableError) == (False, False)
    assert await probe_member(PeerStoppedError) == (False, True)
    assert await probe_member(None) == (True, False)


def test_each_round_probes_all_voters_and_a_bounded_share_of_the_others():
    members = [SimpleNamespace(name=index, is_voter=index < 3) for index in range(96)]
    rounds = [{member.name for member in select_members(members, index)} for index in range(8)]
    assert all(len(names) <= 15 and names >= {0, 1, 2} for names in rounds)
    assert set().union(*rounds) == set(range(96))
    assert select_members(members[:15], 7) == members[:15]
