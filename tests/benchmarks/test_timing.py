import asyncio
import time

import pytest

from benchmarks.timing import report, sampler, spans
from fedpace.server.ingest.throttle import CommitThrottle


def test_rates_cover_only_the_window_and_count_a_later_process_from_zero():
    samples = [
        {"time": 0, "busy": 0, "used_memory_mib": 900},
        {"time": 10, "busy": 80, "used_memory_mib": 100},
        {"time": 12, "busy": 83, "used_memory_mib": 300, "cpu:sum": 0.5},
        {"time": 14, "busy": 86, "used_memory_mib": 200, "cpu:sum": 1},
        {"time": 20, "busy": 134, "used_memory_mib": 900, "cpu:sum": 7},
    ]
    rates = report.compute_rates(samples, 10, 14)
    assert (rates["busy"], rates["cpu:sum"], rates["used_memory_mib"]) == (1.5, 0.25, 300)


def test_sampler_names_the_node_process_ledger():
    seconds = sampler.read_process_seconds(node_process_id=1)
    assert seconds[1, "cpu"][0] == "ledger"
    assert "sampler" in {kind for kind, _ in seconds.values()}


def test_timer_records_a_cancelled_span_and_passes_the_cancellation_on(monkeypatch, tmp_path):
    async def cancel_call(self, holder):
        raise asyncio.CancelledError

    monkeypatch.setattr(CommitThrottle, "wait_before_commit", cancel_call)
    path, start_time = tmp_path / "spans.jsonl", time.time()
    method_path = "server.ingest.throttle:CommitThrottle.wait_before_commit"
    spans.install_timer("step", method_path, spans.SpanRecorder(str(path)).add_step_span)
    with pytest.raises(asyncio.CancelledError):
        CommitThrottle.wait_before_commit(None, "node2").send(None)
    [line] = report.read_lines(path)
    assert (line["name"], line["holder"], line["is_finished"]) == ("step", "node2", False)
    assert start_time <= line["start"] <= line["end"]
