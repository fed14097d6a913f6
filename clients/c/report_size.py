"""Print the flash, RAM and worst-case stack of cross-compiled objects as JSON. See `make size`.

The stack bound is the longest path in GCC's call graph. It excludes the firmware's callbacks and
the functions listed in `external_symbols`.
"""

import graphlib
import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path


def compute_stack_bytes(directory: Path) -> dict[str, int]:
    """Return each function's stack use including its callees. Recursion raises CycleError."""
    frame_bytes, callees = {}, defaultdict(set)
    for path in directory.glob("*.ci"):
        graph = path.read_text()
        for name, size, kind in re.findall(r'title: "(.*?)".*\\n(\d+) bytes \((.*?)\)', graph):
            if kind != "static":
                raise ValueError(f"function {name} has a {kind} stack frame")
            frame_bytes[name] = int(size)
        for caller, callee in re.findall(r'sourcename: "(.*?)" targetname: "(.*?)"', graph):
            callees[caller].add(callee)
    stack_bytes: dict[str, int] = {}
    for name in graphlib.TopologicalSorter(dict(callees)).static_order():
        callee_bytes = max((stack_bytes[callee] for callee in callees[name]), default=0)
        stack_bytes[name] = frame_bytes.get(name, 0) + callee_bytes
    return stack_bytes


def report_size(directory: Path, prefix: str, flags: list[str]) -> None:
    def run_tool(name: str, *arguments: object, source: str = "") -> str:
        command = [prefix + name, *map(str, arguments)]
        return subprocess.check_output(command, input=source, text=True)

    # One relocatable object holds the library and the client structure that the firmware defines.
    linked_path = directory / "linked.elf"
    source = '#include "fedpace.h"\nfedpace_client client;\n'
    inputs = [*directory.glob("*.o"), "-Iinclude", "-x", "c", "-"]
    run_tool("gcc", *flags, "-nostdlib", "-r", "-o", linked_path, *inputs, source=source)
    text_bytes, data_bytes, bss_bytes = map(int, run_tool("size", linked_path).split()[6:9])
    stack_bytes = compute_stack_bytes(directory)
    deepest_function = max(stack_bytes, key=stack_bytes.__getitem__)
    report = {
        "flash_bytes": text_bytes + data_bytes,
        "static_ram_bytes": data_bytes + bss_bytes,
        "stack_bytes": stack_bytes[deepest_function],
        "deepest_function": deepest_function,
        "external_symbols": run_tool("nm", "--undefined-only", linked_path).split()[1::2],
    }
    print(json.dumps(report))


if __name__ == "__main__":
    report_size(Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
