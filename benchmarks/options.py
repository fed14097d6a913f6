"""Command-line options that several benchmarks share."""

from pathlib import Path
from typing import Annotated

from typer import Option

ParentDirectory = Annotated[
    Path | None,
    Option("--directory", help="Put the data under this directory, on the disk to measure."),
]
NodeCount = Annotated[int, Option("--nodes", min=1, help="1 (embedded), or 3 and more.")]
ServerCpuCount = Annotated[
    int, Option("--server-cpus", min=0, help="CPUs that all nodes share. 0: no pinning.")
]
ProcessCount = Annotated[int, Option("--processes", min=1, help="Load processes.")]
DurationSeconds = Annotated[int, Option("--duration", min=1, help="Measured seconds.")]
DeviceCount = Annotated[int, Option("--devices", min=1, help="Device identities.")]
ParameterCount = Annotated[int, Option("--parameters", min=8, help="float32 values per model.")]
Concurrency = Annotated[int, Option(min=1, help="Closed loop: cycles in progress.")]
Rate = Annotated[float | None, Option(min=1, help="Open loop: Poisson cycles per second.")]
Reconnects = Annotated[
    bool, Option("--reconnect/--keep-alive", help="Use a new connection for each cycle.")
]
UsesTls = Annotated[bool, Option("--tls/--no-tls", help="On the device port.")]
IsCompact = Annotated[
    bool, Option("--compact/--float32", help="The encodings that check-in offers, or float32.")
]
AuditStride = Annotated[int, Option(min=1, help="Look up every Nth final receipt.")]
Seed = Annotated[int, Option(min=0, help="Of the traffic and the payloads.")]
StartTime = Annotated[float, Option(help="Unix time of second 0, the same on every machine.")]
InitOptions = Annotated[
    list[str] | None,
    Option("--init", help="A further argument of `fedpace init`, such as --init=--tls=on."),
]
