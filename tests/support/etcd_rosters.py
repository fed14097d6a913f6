"""Steps and assertions for the tests that change the voters of an `EtcdCluster`."""

from fedpace.log.etcd.roster import read_roster_file


def read_stored_names(cluster, name):
    roster = read_roster_file(cluster.get_directory(name).roster_path)
    return roster and roster.voter_names


async def replace_voter(cluster, name, spare_name):
    cluster.start_nodes(spare_name)
    await cluster.wait_for_status(spare_name, lambda status: status.roster_epoch)
    if name in cluster.processes:
        cluster.kill_nodes(name)
    await cluster.remove_voter(name)
    await cluster.invite_node(spare_name)
    await cluster.wait_for_status(spare_name, lambda status: status.is_running)
    await cluster.append_records(5)


async def assert_no_member_starts(cluster, names, expected_reason):
    for name in names:
        await cluster.wait_for_status(name, lambda status: expected_reason in status.reason)
    assert not any(map(cluster.list_children, names))
