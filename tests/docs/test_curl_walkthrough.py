"""Runs the commands of docs/guides/curl.md, and compares their output with the page's."""

import doctest
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import run_fedpace

PAGE_PATH = Path(__file__).parents[2] / "docs/guides/curl.md"
SEPARATOR = "END_OF_BLOCK"


@pytest.mark.external
def test_walkthrough_prints_the_documented_output(tmp_path, monkeypatch):
    pattern = r"```sh\n(.*?)```\n(?:\n```(?:json|text)\n(.*?)```)?"
    (setup, _), *steps = re.findall(pattern, PAGE_PATH.read_text(), re.DOTALL)
    init_command, serve_command = map(shlex.split, setup.splitlines())
    monkeypatch.chdir(tmp_path)
    run_fedpace(*init_command[1:], "--base-port", "0")
    assert serve_command[:2] == ["fedpace", "serve"]
    script = "".join(f"{commands}echo {SEPARATOR}\n" for commands, _ in steps)
    with LocalCluster(Path(*serve_command[2:])):
        output = subprocess.check_output(["sh", "-eu", "-c", script], text=True, timeout=120)

    assert len(steps) == 9
    for (commands, expected), actual in zip(steps, output.split(SEPARATOR)[:-1], strict=True):
        expected, actual = (re.sub(r"\s", "", text) for text in (expected, actual))
        is_match = doctest.OutputChecker().check_output(expected, actual, doctest.ELLIPSIS)
        assert is_match, f"{commands}printed {actual}, expected {expected}"
