"""The evaluation hook's decisions, against the state machine and an in-memory hook."""

import asyncio
import itertools
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from fedpace.ledger import records
from fedpace.ledger.records import FORMAT_VERSION
from fedpace.ledger.settings import (
    EvaluationSettings,
    RetentionSettings,
    Settings,
    ValidationSettings,
)
from fedpace.monitoring.problems import find_ledger_problems
from fedpace.protocol.quality_status import LossEstimate
from fedpace.server.publication.evaluation import Evaluator
from fedpace.server.publication.hook_process import HookError, HookProcess, HookResultError
from fedpace.serving import hook
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.monitoring import assess_quality


class HookDriver:
    """`compute_loss` gets the first weight, which is 1 in version 0."""

    def __init__(
        self, hook="holdout:first", hook_process=None, format_version=FORMAT_VERSION, **sections
    ):
        settings = Settings(MEAN_POLICY, evaluation=EvaluationSettings(hook), **sections)
        self.coordinator = MemoryCoordinator(
            settings, weights=np.ones(4, np.float32), format_version=format_version
        )
        self.state, self.compute_loss = self.coordinator.state, float
        self.start_evaluator(hook_process)

    def start_evaluator(self, hook_process=None):
        replica = SimpleNamespace(state=self.state, commit_record=self.commit_record)
        self.evaluator = Evaluator(replica, self, hook_process or self)

    async def commit_record(self, record):
        return self.coordinator.apply_record(record)

    async def read_weights(self, version, weights):
        return self.coordinator.contents[weights.extent]

    async def score_weights(self, hook, schema, content):
        return {"loss": self.compute_loss(float(np.frombuffer(content, "<f4")[0]))}

    def stop_worker(self):
        pass

    def change_settings(self, **sections):
        settings = msgspec.structs.replace(self.state.settings, **sections)
        record = records.SettingsRecord(self.state.control_epoch, settings)
        assert self.coordinator.apply_record(record)

    def publish_value(self, value):
        delta = value - self.coordinator.read_checkpoint().training[0]
        self.coordinator.upload_updates(("meter", self.state.version, delta))
        self.coordinator.publish_version()

    def is_value_served(self, value):
        """Publish and evaluate a version whose weights are `value`."""
        self.publish_value(value)
        asyncio.run(self.evaluator.evaluate_if_due())
        return self.state.inference_version == self.state.version

    def list_problem_codes(self):
        return [problem.code for problem in find_ledger_problems(self.state, 0.0)]


@pytest.mark.parametrize("hook", ["holdout:first", "holdout:second"])
@pytest.mark.parametrize("unit", [0.01, 100])
def test_version_is_compared_with_the_served_one_after_the_hook_or_its_data_changes(hook, unit):
    driver = HookDriver()
    assert driver.is_value_served(0.5)
    driver.change_settings(evaluation=EvaluationSettings(hook))
    driver.compute_loss = lambda value: unit * value
    assert not driver.is_value_served(0.6)
    assert driver.is_value_served(0.51)


@pytest.mark.parametrize("noise", [1e-3, 1e-2])
def test_noise_of_the_hook_does_not_let_regressions_add_up(noise):
    driver, generator = HookDriver(), np.random.default_rng(0)
    driver.compute_loss = lambda value: value * generator.normal(1, noise)
    served = [value for value in 1.005 ** np.arange(100) if driver.is_value_served(value)]
    assert 1.01 < max(served) < 1.05 + 3 * noise


def test_frequent_changes_of_the_data_do_not_let_regressions_add_up():
    driver, served = HookDriver(), []
    for index in range(20):
        driver.compute_loss = lambda value, unit=1 + index % 2: unit * value
        served.append(driver.is_value_served(1.02**index))
    assert served == [True] * 3 + [False] * 17


def test_new_hook_discards_a_candidate_that_it_has_not_approved():
    driver = HookDriver("", validation=ValidationSettings("required"))
    driver.publish_value(100)
    driver.change_settings(evaluation=EvaluationSettings("holdout:first"))
    asyncio.run(driver.evaluator.evaluate_if_due())
    driver.change_settings(validation=ValidationSettings("off"))
    assert (driver.state.inference_version, driver.state.evaluations[-1].is_accepted) == (0, False)


@pytest.mark.parametrize("error_type", [HookError, HookResultError])
def test_one_failure_on_the_served_weights_does_not_serve_a_worse_version(error_type):
    driver, errors = HookDriver(), [error_type("injected failure")]

    def compute_loss(value):
        if value == 1 and errors:
            raise errors.pop()
        return value

    driver.compute_loss = compute_loss
    assert [driver.is_value_served(value) for value in (80, 70, 0.9)] == [False, False, True]


def test_result_counts_although_the_version_was_pruned_while_the_hook_ran():
    driver = HookDriver(retention=RetentionSettings(prune_after_versions=1))

    def compute_loss(value):
        driver.publish_value(0.4)
        driver.state.metadata.pruned_version = driver.state.version
        assert 1 in driver.state.list_live_inference()
        return value

    driver.compute_loss = compute_loss
    driver.is_value_served(0.5)
    assert list(driver.state.list_live_inference()) == [1]


def test_regression_is_not_reported_after_the_hook_is_removed():
    driver = HookDriver()
    assert not driver.is_value_served(2)
    assert driver.list_problem_codes() == ["model_regressed"]
    driver.change_settings(evaluation=EvaluationSettings())
    assert driver.list_problem_codes() == []


def test_corrected_module_is_imported_after_a_change_of_settings(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.syspath_prepend(tmp_path)
    driver = HookDriver("", hook_process := HookProcess())

    async def evaluate_with_each_hook():
        try:
            for name in ("score", "score_corrected"):
                (tmp_path / "holdout.py").write_text(f"def {name}(tensors):\n    return 1.0\n")
                driver.change_settings(evaluation=EvaluationSettings(f"holdout:{name}"))
                driver.publish_value(0.5)
                await driver.evaluator.evaluate_if_due()
        finally:
            hook_process.stop_worker()

    asyncio.run(evaluate_with_each_hook())
    assert [item.is_accepted for item in driver.state.evaluations] == [True, True]


@pytest.mark.parametrize("probability", [0.1, 0.5])
def test_discrete_noise_of_the_hook_does_not_let_regressions_add_up(probability):
    driver, generator = HookDriver(), np.random.default_rng(0)
    driver.compute_loss = lambda value: value * (1 - 0.02 * (generator.random() < probability))
    served = [value for value in 1.001 ** np.arange(400) if driver.is_value_served(value)]
    assert 1.01 < max(served) < 1.05 + 2 * 0.02


@pytest.mark.parametrize("interrupt", [HookDriver.change_settings, HookDriver.start_evaluator])
def test_noise_estimate_survives_a_settings_record_and_a_new_publisher(interrupt):
    driver, generator, served = HookDriver(), np.random.default_rng(0), []
    driver.compute_loss = lambda value: value * (1 - 0.02 * (generator.random() < 0.1))
    for value in 1.001 ** np.arange(400):
        interrupt(driver)
        if driver.is_value_served(value):
            served.append(value)
    assert 1.01 < max(served) < 1.05 + 2 * 0.02


def test_hook_that_is_corrected_under_the_same_name_serves_better_versions():
    driver, generator = HookDriver(), np.random.default_rng(0)
    driver.compute_loss = lambda value: value * generator.uniform(0.95, 1.05)
    for value in 0.9 ** np.arange(10):
        driver.is_value_served(value)
    driver.compute_loss = lambda value: 1.15 * value
    assert all(map(driver.is_value_served, 0.9**9 * 0.999 ** np.arange(1, 20)))
    assert not driver.is_value_served(1.05 * 0.9**9)


def test_noisy_hook_does_not_replace_a_candidate_with_a_worse_one():
    driver = HookDriver(validation=ValidationSettings("required"))
    generator = np.random.default_rng(0)
    driver.compute_loss = lambda value: value * generator.uniform(0.99, 1.01)
    asyncio.run(driver.evaluator.evaluate_if_due())
    for value in (0.2, 0.5):
        driver.is_value_served(value)
    assert driver.state.evaluations[-1].scores["loss_noise_ratio"]
    assert driver.state.gate.candidate.version == 1


@pytest.mark.parametrize("batch_count", [2, 3, 4])
def test_hook_that_cycles_through_batches_does_not_let_regressions_add_up(batch_count):
    driver, factors = HookDriver(), itertools.cycle(np.linspace(0.96, 1, batch_count).tolist())
    driver.compute_loss = lambda value: value * next(factors)
    served = [value for value in 1.002 ** np.arange(150) if driver.is_value_served(value)]
    assert 1.0 < max(served) < 1.05 / 0.96


def test_served_loss_is_the_hooks_after_its_evaluation_has_left_the_state(monkeypatch):
    monkeypatch.setattr(hook, "MAX_EVALUATION_COUNT", 5)
    driver = HookDriver()
    assert driver.is_value_served(0.5)
    assert not any(driver.is_value_served(9.0) for _ in range(5))
    served = assess_quality(driver.state)[0].served
    assert served == LossEstimate("hook", 0.5, 1, 1)


def test_version_is_compared_with_weights_that_were_served_while_the_hook_ran():
    driver = HookDriver(validation=ValidationSettings("required"))
    driver.is_value_served(0.5)

    def compute_loss(value):
        if value == 1:  # Without validation, the candidate is served.
            driver.change_settings(validation=ValidationSettings("off"))
        return value

    driver.compute_loss = compute_loss
    assert driver.is_value_served(0.51)
    assert driver.coordinator.log[-1].losses == records.HookLosses(1, (0.5,))


def test_format_3_gets_the_decision_without_its_losses():
    driver = HookDriver(format_version=3)
    assert [driver.is_value_served(value) for value in (0.5, 0.6, 0.4)] == [True, False, True]
