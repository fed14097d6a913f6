"""An operator who promotes, aborts and relabels, while the publisher does so on evidence."""

import contextlib
import itertools
import random
import threading
from collections.abc import Iterator

from tests.faults.history import CANARY_PERCENT, LABELLED_DEVICE_IDS
from tests.faults.injection.operator import Operator

RELEASE_SETTINGS = (
    f"rollout.stages=['{CANARY_PERCENT}%', 'group=a']",
    "rollout.stage_seconds=4",
    "rollout.report_count=4",
)


@contextlib.contextmanager
def run_releases(operator: Operator, seed: int) -> Iterator[None]:
    stop = threading.Event()
    threads = [
        threading.Thread(target=target, args=(operator, random.Random(seed), stop))
        for target in (_change_channels, _change_labels)
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def _change_channels(operator: Operator, generator: random.Random, stop: threading.Event) -> None:
    """A command may find nothing to promote or to abort, and then fails."""
    for is_promoted in itertools.cycle([False, True, False]):
        if stop.wait(generator.uniform(0, 2)):
            return
        status = operator.get_any_status()
        if status.get("version") and not status["rollout"]["release"]:
            arguments = [str(status["version"]), "--to", "group=a", "--yes"]
            operator.try_command(["rollout", "promote"], arguments)
        stop.wait(generator.uniform(0, 2))
        if is_promoted:
            operator.try_command(["rollout", "promote"], ["--to", "stable"])
        else:
            operator.try_command(["rollout", "abort"], ["--no-pin"])


def _change_labels(operator: Operator, generator: random.Random, stop: threading.Event) -> None:
    path = operator.directory.parent / "labels.csv"
    while not stop.wait(generator.uniform(0, 1)):
        rows = (f"{name},{generator.choice(['a', 'b', ''])}\n" for name in LABELLED_DEVICE_IDS)
        path.write_text("device_id,group\n" + "".join(rows))
        operator.try_command(["label", "import"], [str(path)])
