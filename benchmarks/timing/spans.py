"""Runs `fedpace` with timers around the coroutines in which a request or a step waits.

    python -m benchmarks.timing.spans spans.jsonl serve DIRECTORY

The forked workers inherit the timers, which cost about 2 µs per call. Each process appends one line
per second with its request spans, and one for each span of a step.
"""

import functools
import inspect
import json
import math
import os
import pkgutil
import sys
import time
from collections import Counter, defaultdict

from fedpace.cli.main import main as run_command_line

BUCKETS_PER_OCTAVE = 8
# By name, the path below `fedpace`. A name that continues another after a slash is part of it.
_REQUEST_SPANS = {
    "check_in": "server.workers.check_ins:CheckInEndpoint.handle_check_in",
    "download": "server.workers.download_cache:DownloadCache.handle_download",
    "download/fetch": "server.workers.download_cache:DownloadCache._fetch_entry",
    "upload": "server.ingest.uploads:Ingest.handle_upload",
    "upload/receive_and_write": "server.ingest.receiver:Receiver.receive_payload",
    "upload/write": "server.ingest.segment_writer:SegmentWriter.write_upload",
    "segment/throttle": "server.ingest.throttle:CommitThrottle.wait_before_commit",
    "segment": "server.ingest.segment_writer:SegmentWriter._write_segment",
    "segment/copies": "extents.writer:ExtentWriter.append",
    "segment/copies/one": "extents.writer:ExtentWriter._write_copy",
    "segment/commit": "server.replica.replica:Replica.commit_segment",
    "barrier": "server.replica.replica:Replica.run_read_barrier",
    "jobs": "server.replica.replica:Replica.commit_jobs",
    "etcd_append": "log.etcd.log:EtcdLog.append_record",
    "etcd_head": "log.etcd.log:EtcdLog.read_head",
    "apply_wait": "server.replica.replica:Replica._wait_until_applied",
}
_STEP_SPANS = {
    "step": "server.publication.publisher:Publisher.publish_version",
    "step/policy": "server.publication.step_process:StepProcess.run_function",
    "step/sums": "server.publication.summation:Summation.compute_totals",
    "step/sums/call": "server.publication.summation:Summation._sum_on_node",
    "step/sums/local": "server.publication.summation:Summation._sum_locally",
    "step/store": "server.publication.publisher:Publisher._commit_step",
    "seal": "server.publication.sealer:Sealer._commit_draft",
    "load_state": "server.replica.replica:Replica.load_state",
}


class SpanRecorder:
    def __init__(self, path: str) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self._second, self._buckets = 0, defaultdict[str, Counter[int]](Counter)

    def add_request_span(self, name: str, start_time: float, *_: object) -> None:
        now = time.time()
        if int(now) != self._second:
            self._write_line({"second": self._second, "buckets": self._buckets})
            self._second, self._buckets = int(now), defaultdict(Counter)
        self._buckets[name][round(BUCKETS_PER_OCTAVE * math.log2(max(now - start_time, 1e-6)))] += 1

    def add_step_span(
        self, name: str, start_time: float, arguments: tuple, is_finished: bool
    ) -> None:
        line = {"name": name, "start": start_time, "end": time.time(), "is_finished": is_finished}
        line["holder"] = next((item for item in arguments if isinstance(item, str)), None)
        self._write_line(line)

    def _write_line(self, line: dict) -> None:
        os.write(self._descriptor, json.dumps(line, separators=(",", ":")).encode() + b"\n")


def install_timer(name: str, path: str, add_span) -> None:
    class_path, _, method_name = path.rpartition(".")
    try:
        owner = pkgutil.resolve_name(f"fedpace.{class_path}")
        method = getattr(owner, method_name)
    except (ImportError, AttributeError):
        method = None
    if not inspect.iscoroutinefunction(method):  # The nodes may be of another commit.
        print(f"span={name} is not recorded, since {path=} is no coroutine", file=sys.stderr)
        return

    @functools.wraps(method)
    async def run_with_timer(*arguments, **keywords):
        start_time, is_finished = time.time(), False
        try:
            result, is_finished = await method(*arguments, **keywords), True
            return result
        finally:
            add_span(name, start_time, arguments, is_finished)

    setattr(owner, method_name, run_with_timer)


if __name__ == "__main__":
    recorder = SpanRecorder(sys.argv.pop(1))
    for spans, function in (
        (_REQUEST_SPANS, recorder.add_request_span),
        (_STEP_SPANS, recorder.add_step_span),
    ):
        for span_name, span_path in spans.items():
            install_timer(span_name, span_path, function)
    run_command_line()
