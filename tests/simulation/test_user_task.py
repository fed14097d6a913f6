import msgspec
import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.simulation.tasks.interface import Evaluation, LocalUpdate, TrainingJob
from fedpace.simulation.tasks.user_task import UserTask
from fedpace.simulation.virtual.engine import run_simulation
from tests.support.simulations import MeanTask, load_small_scenario


class InPlaceTask(MeanTask):
    """MeanTask, but it overwrites its arguments and returns NumPy scalars."""

    def train(self, jobs):
        updates = super().train(jobs)
        for job in jobs:
            job.weights[:] = 100
        return updates

    def evaluate(self, weights, drift=0.0):
        loss = super().evaluate(weights, drift).loss
        weights[:] = 100
        return Evaluation(np.float64(loss))


def test_task_that_overwrites_its_arguments_gives_the_same_result():
    expected = run_simulation(load_small_scenario("independent"))
    scenario = load_small_scenario("independent", f"task={{name='{__name__}:InPlaceTask'}}")
    assert msgspec.json.encode(run_simulation(scenario)) == msgspec.json.encode(expected)


@pytest.mark.parametrize(
    ("method_name", "result", "message"),
    [
        ("create_weights", np.zeros((1, 1)), r"create_weights\(\) .* shape=\(1,\), got \(1, 1\)"),
        ("train", [], "a LocalUpdate per job"),
        ("train", [np.zeros(1)], "a LocalUpdate per job"),
        ("train", [LocalUpdate(np.zeros(3), 1, 0.0)], r"delta .* got \(3,\)"),
        ("evaluate", 0.5, "must return an Evaluation, got float"),
        ("evaluate", Evaluation(0.5, [1.0]), "empty or have 2 values, got 1 and 0"),
    ],
)
def test_invalid_result_names_the_method(method_name, result, message):
    task, weights = MeanTask(), np.zeros(1, np.float32)
    setattr(task, method_name, lambda *arguments: result)
    arguments = {"create_weights": [], "train": [[TrainingJob(weights, 0, 0, 0)]]}
    with pytest.raises(InputError, match=message):
        getattr(UserTask("own", task), method_name)(*arguments.get(method_name, [weights]))
