import json
from pathlib import Path

import pytest

from tests.support.browser import assert_fits_window, open_page
from tests.support.installations import run_fedpace

SCENARIO = r"""
name = "<b>pilot</b>"
device_count = 20
duration_seconds = 11000
task = { name = "forecaster", options = { hidden_size = 8 } }
cohorts = [{ name = '$\undefined$ <i>', training_seconds = 60 }]
"""


@pytest.fixture
def scenario_path(tmp_path: Path) -> Path:
    (tmp_path / "pilot.toml").write_text(SCENARIO)
    return tmp_path / "pilot.toml"


def test_simulate_saves_a_model_that_starts_the_next_run(scenario_path: Path) -> None:
    model_path = scenario_path.with_name("model.safetensors")
    arguments = ("simulate", scenario_path, "--policy", "fedbuff")
    first = json.loads(run_fedpace(*arguments, "--json", "--output-model", model_path).stdout)
    losses = [sample["inference"]["loss"] for sample in first["samples"]]
    assert losses[-1] < losses[0] / 2
    first_row = run_fedpace(*arguments, "--model", model_path).stdout.splitlines()[1]
    assert first_row.split()[4] == f"{losses[-1]:.4g}"
    other_size = ("--set", "task.options.hidden_size=9", "--model", model_path)
    assert "the task's float32" in run_fedpace(*arguments, *other_size, expected_status=1).stderr


@pytest.mark.parametrize("command", ["simulate", "compare"])
def test_policy_that_always_fails_reports_its_error(scenario_path: Path, command: str) -> None:
    options = ["--policy", "tests.support.core:MeanPolicy"]
    options += ["--set", "coordinator.policy.options.gain=high"]
    if command == "compare":
        options += ["--baselines=fedasync", "--trials=1", "--seeds=1", "--processes=1"]
        options += [f"--cache={scenario_path}.cache", f"--output={scenario_path}.html"]
    result = run_fedpace(command, scenario_path, *options, expected_status=1)
    assert "no update was applied" in result.stderr
    assert "could not convert string to float: 'high'" in result.stderr


def test_compare_writes_a_report_with_escaped_names(scenario_path: Path, tmp_path: Path) -> None:
    report_path = tmp_path / "report.html"
    result = run_fedpace(
        *("compare", scenario_path, "--baselines", "fedbuff_adam", "--trials", 2, "--seeds", 1),
        *("--processes", 1, "--output", report_path, "--cache", tmp_path / "cache", "--json"),
    )
    summary, page = json.loads(result.stdout), report_path.read_text()
    own, baseline = summary["horizons"]["final"]["scores"]
    assert summary["seeds"] == [1]
    assert "Tuning: 1 of 1" in result.stderr
    assert "search for fedbuff_adam stopped at --trials 2" in result.stderr
    assert (baseline["name"], baseline["speedup"]) == ("fedbuff_adam", 1)
    assert f">{own['held_loss']:.4g}</td>" in page
    assert page.count('src="data:image/png;base64,') == 8
    assert "&lt;b&gt;pilot" in page
    assert "<b>" not in page
    assert "search for fedbuff_adam stopped at --trials 2" in page
    assert "--baselines fedbuff_adam --trials 2 --seeds 1" in page


@pytest.mark.external
def test_report_is_readable_in_a_narrow_window(scenario_path: Path, tmp_path: Path) -> None:
    report_path = tmp_path / "report.html"
    result = run_fedpace(
        *("compare", scenario_path, "--baselines", "fedbuff_adam", "--trials", 2, "--seeds", 2),
        *("--processes", 1, "--output", report_path, "--cache", tmp_path / "cache"),
    )
    with open_page(report_path.as_uri()) as page:
        for width in (1280, 820, 390):
            assert_fits_window(page, width)
        assert page.inner_text("#result") in result.stdout
        assert page.is_visible("#warning")
        assert page.inner_text("#command").startswith("fedpace compare ")
        columns = page.locator(".scores").first.locator("th").all_text_contents()
        assert page.locator("#columns dt").all_inner_texts() == columns


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("simulate", "missing.toml"), "scenario must be a file or one of"),
        (("compare", "correlated", "--baselines", "fedbuff_orthogonal"), "include one of"),
        (("simulate", "correlated", "--set", "task.name=absent:Task"), "on PYTHONPATH"),
        (("compare", "correlated", "--policy", "unknown"), "policy must be one of"),
        (("compare", "correlated", "--output", "missing/report.html"), "existing directory"),
    ],
)
def test_invalid_arguments_fail_before_any_work(arguments: tuple[str, ...], message: str) -> None:
    assert message in run_fedpace(*arguments, expected_status=1).stderr
