import re
from pathlib import Path
from typing import Any

import pytest

from fedpace.simulation.scenario import load_scenario
from fedpace.simulation.virtual.engine import run_simulation

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
PAGE = (REPOSITORY_DIRECTORY / "docs/guides/simulation.md").read_text(encoding="utf-8")


def get_code(language: str) -> str:
    return "\n".join(re.findall(rf"```{language}\n(.*?)```", PAGE, re.DOTALL))


def test_documented_scenario_runs(tmp_path: Path) -> None:
    (tmp_path / "pilot.toml").write_text(get_code("toml"))
    losses = run_simulation(load_scenario(tmp_path / "pilot.toml")).get_losses()
    assert losses[-1] < losses[0] / 3


def test_documented_task_learns(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.syspath_prepend(REPOSITORY_DIRECTORY / "examples")
    namespace: dict[str, Any] = {}
    exec(get_code("python"), namespace)
    assert namespace["result"].get_losses()[-1] < 0.01
