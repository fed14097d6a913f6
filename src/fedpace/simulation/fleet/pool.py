"""Starts the worker processes, and collects their messages."""

import asyncio
import multiprocessing
import sys
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection as Pipe

from fedpace.errors import UnavailableError
from fedpace.runtime.child_process import ChildExitedError, ChildProcess, start_process
from fedpace.simulation.fleet import worker
from fedpace.simulation.fleet.device import FleetClock
from fedpace.simulation.fleet.reports import FleetActivity, WorkerFailure, WorkerResult


class FleetProcesses:
    def __init__(self) -> None:
        self._processes: dict[Pipe, ChildProcess] = {}

    def start_workers(self, configs: Sequence[worker.WorkerConfig]) -> None:
        """Return when every worker has built its devices."""
        # Workers are forked from one process that has imported everything, and share its pages.
        # Each worker runs the main script again, so its imports count too.
        multiprocessing.set_forkserver_preload(
            [name for name in sys.modules if name.startswith(("fedpace.", "numpy."))]
        )
        for index, config in enumerate(configs):
            try:
                process = start_process(
                    f"worker {index}", worker.run_worker, config, start_method="forkserver"
                )
            except (OSError, EOFError) as error:
                raise UnavailableError(
                    f"this machine started only {index} of {len(configs)} processes: {error!r}"
                ) from error
            self._processes[process.connection] = process
        for pipe in self._processes:
            self._receive_message(pipe)

    async def run_workers(
        self, clock: FleetClock, on_activity: Callable[[FleetActivity], None]
    ) -> list[WorkerResult]:
        """Start the scenario and return the results, or raise the first worker's failure."""
        loop = asyncio.get_running_loop()
        readable_pipes: asyncio.Queue[Pipe] = asyncio.Queue()

        def report_readable(pipe: Pipe) -> None:
            loop.remove_reader(pipe.fileno())
            readable_pipes.put_nowait(pipe)

        results: list[WorkerResult] = []
        try:
            for pipe in self._processes:
                pipe.send(clock)
                loop.add_reader(pipe.fileno(), report_readable, pipe)
            while len(results) < len(self._processes):
                pipe = await readable_pipes.get()
                if isinstance(message := self._receive_message(pipe), WorkerResult):
                    results.append(message)
                elif message is not None:
                    on_activity(message)
                    loop.add_reader(pipe.fileno(), report_readable, pipe)
        finally:
            for pipe in self._processes:
                loop.remove_reader(pipe.fileno())
        return results

    def close(self) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.close()
        self._processes.clear()

    def _receive_message(self, pipe: Pipe) -> FleetActivity | WorkerResult | None:
        process = self._processes[pipe]
        try:
            message: FleetActivity | WorkerResult | WorkerFailure | None = process.receive_message()
        except ChildExitedError:
            message = WorkerFailure(f"it exited with status {process.wait_for_exit()}")
        if isinstance(message, WorkerFailure):
            raise UnavailableError(f"fleet {process.name} failed: {message.message}")
        return message
