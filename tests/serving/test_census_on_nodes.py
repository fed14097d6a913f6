"""The census on real nodes."""

import asyncio

from fedpace.deployment.version_check import check_node_version
from fedpace.extents.config import StorageConfig
from fedpace.ledger.records import JobBatchRecord, JobRecord, decode_record
from fedpace.server.api.validation import ValidationService
from fedpace.server.stale_data.admin_state import EXPORT_DEVICE_ID
from fedpace.serving.census import panel
from tests.support.extent_cluster import ExtentCluster
from tests.support.maintained_cluster import MaintainedCluster
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    change_settings,
    create_payload,
    get_admin_json,
)
from tests.support.waiting import wait_until


def test_node_logs_the_check_in_of_a_waiting_panel_device(start_cluster):
    settings = [*IMMEDIATE_PUBLICATION, "scheduling.job_rate_per_second=1e9"]
    connection = start_cluster(settings=settings).connection
    device = RawDevice(connection)
    device.publish_update(create_payload())
    change_settings(connection, "minimum_interval_seconds=3600")
    device.submit_update(create_payload())

    def get_contact_count():
        return get_admin_json(connection, "metadata")["census"]["unclustered_count"]

    assert get_contact_count() == 1
    assert device.check_in()["action"] == "wait"
    wait_until(lambda: get_contact_count() == 2)


def test_commands_do_not_enter_the_census(start_cluster):
    connection = start_cluster(settings=[*IMMEDIATE_PUBLICATION, "validation.probes=on"]).connection
    check_node_version(connection)
    assert RawDevice(connection, EXPORT_DEVICE_ID).check_in()["action"] == "train"
    assert get_admin_json(connection, "metadata")["serving"]["first_device_seconds"] is None
    RawDevice(connection).check_in()
    assert get_admin_json(connection, "metadata")["serving"]["first_device_seconds"] is not None


async def test_concurrent_jobs_and_barriers_share_one_append(tmp_path, monkeypatch):
    stores = ExtentCluster(tmp_path, 3, StorageConfig(reserved_disk_bytes=0))
    for name in stores.members:
        await stores.start_node(name)
    await (cluster := MaintainedCluster(stores)).start()
    replica, appended_records = cluster.get_replica(), []
    service, append_record = ValidationService(replica), replica.log.append_record

    async def observe_append(data):
        appended_records.append(decode_record(data))
        return await append_record(data)

    try:
        monkeypatch.setattr(replica.log, "append_record", observe_append)
        jobs = [service.build_job_record(f"meter-{index}", {}, set()) for index in range(40)]
        batches = [jobs[start : start + 4] for start in range(0, 40, 4)]
        await asyncio.gather(*map(service.log_jobs, batches), replica.run_read_barrier())
        job_records = [
            item for item in appended_records if isinstance(item, JobRecord | JobBatchRecord)
        ]
        assert job_records == [JobBatchRecord(jobs)]
        assert len(panel.get_rows(cluster.metadata.census)) == 40
        assert not await replica.commit_record(JobBatchRecord(jobs))  # A repeated append.
    finally:
        await cluster.close()
        await stores.close()
