"""Only another process's archived snapshot is evidence of an old copy."""

from fedpace.ledger.runs import RunHistory
from fedpace.server.stale_data.archived_state import read_later_metadata
from tests.extents.test_erasure import publish_at_age


async def test_earlier_incarnation_of_this_process_is_no_other_history(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    replica, start_seal = cluster.get_replica(), cluster.metadata.get_last_seal()
    await publish_at_age(cluster, 0)
    await replica.start_incarnation()
    _, seal = await publish_at_age(cluster, 0)
    await cluster.wait_for_archive(seal, str(directory))
    own_tokens = cluster.stores["node1"].writer.file_tokens
    assert await read_later_metadata(replica, start_seal, own_tokens) is None
    assert (await read_later_metadata(replica, start_seal, ())).version == seal.version


async def test_history_of_another_import_hides_no_later_snapshot(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    replica, start_seal = cluster.get_replica(), cluster.metadata.get_last_seal()
    _, seal = await publish_at_age(cluster, 0)
    await replica.start_incarnation()
    runs, cluster.metadata.runs = cluster.metadata.runs, RunHistory([], 1.0, None)
    _, abandoned_seal = await publish_at_age(cluster, 0)
    cluster.metadata.runs = runs
    await cluster.wait_for_archive(abandoned_seal, str(directory))
    assert (await read_later_metadata(replica, start_seal, ())).version == seal.version
