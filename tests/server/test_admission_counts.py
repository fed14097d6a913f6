"""The fleet gets its job rate with any spread over the nodes, and across their restarts."""

import itertools
from types import SimpleNamespace

import pytest

from fedpace.ledger.check_in import compute_wait_seconds
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.server.activity import Activity
from fedpace.server.replica.refusal_log import RefusalLog
from tests.support.core import MEAN_POLICY, NODE_NAMES, MemoryCoordinator

JOB_RATE, CHECK_IN_RATE, LOG_SECONDS = 10, 50, 10


class AdmittingCluster(MemoryCoordinator):
    def __init__(self):
        self.now_seconds, self._nodes = 0.0, {}
        scheduling = SchedulingSettings(job_rate_per_second=JOB_RATE)
        super().__init__(Settings(MEAN_POLICY, scheduling=scheduling))
        for name in NODE_NAMES:
            self.start_node(name)

    def get_time(self):
        return self.now_seconds

    async def commit_record(self, record):
        return self.apply_record(record)

    def start_node(self, name):
        replica = SimpleNamespace(
            node_name=name,
            incarnation=self.state.incarnations[name],
            state=self.state,
            clock=self,
            commit_record=self.commit_record,
        )
        activity = Activity()
        self._nodes[name] = activity.admission, RefusalLog(replica, activity)

    async def measure_job_rate(self, names, duration_seconds, check_in_rate=CHECK_IN_RATE):
        """The check-ins go to the nodes `names` in turn, and only those nodes run."""
        job_count, nodes = 0, itertools.cycle([self._nodes[name][0] for name in names])
        for _ in range(duration_seconds // LOG_SECONDS):
            for admission in itertools.islice(nodes, LOG_SECONDS * check_in_rate):
                self.now_seconds += 1 / check_in_rate
                wait = compute_wait_seconds(self.state, admission, None, set(), self.now_seconds)
                job_count += wait == 0
            for name in dict.fromkeys(names):
                self._nodes[name][1].read_check_in_counts()
                await self._nodes[name][1].commit_counts()
        return job_count / duration_seconds


@pytest.mark.parametrize("names", [["first"], ["first"] * 9 + ["second"], NODE_NAMES])
async def test_job_rate_holds_after_the_check_ins_move_between_nodes(names):
    cluster = AdmittingCluster()
    await cluster.measure_job_rate(NODE_NAMES, 800)
    for _ in range(2):
        assert await cluster.measure_job_rate(names, 400) == pytest.approx(JOB_RATE, rel=0.1)


async def test_check_ins_of_a_node_with_few_of_them_count_too():
    cluster, names = AdmittingCluster(), ["first"] * 3 + ["second"]
    await cluster.measure_job_rate(names, 1000, check_in_rate=16)
    job_rate = await cluster.measure_job_rate(names, 400, check_in_rate=16)
    assert job_rate == pytest.approx(JOB_RATE, rel=0.1)


async def test_restarts_do_not_raise_the_job_rate():
    cluster = AdmittingCluster()
    await cluster.measure_job_rate(NODE_NAMES, 800)
    for name in NODE_NAMES:
        cluster.start_node(name)
    assert await cluster.measure_job_rate(NODE_NAMES, 200) == pytest.approx(JOB_RATE, rel=0.1)


async def test_check_ins_below_the_job_rate_log_nothing():
    cluster = AdmittingCluster()
    record_count = len(cluster.log)
    assert await cluster.measure_job_rate(NODE_NAMES, 800, check_in_rate=8) == 8
    assert len(cluster.log) == record_count
