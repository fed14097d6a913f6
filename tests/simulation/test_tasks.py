import gzip
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.simulation.scenario import TaskSpec
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.tasks.networks import compute_log_probabilities
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.tasks.supervised import SupervisedTask, compute_recall


@pytest.fixture(scope="module")
def image_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Files in Fashion-MNIST's format: noise, with a bright stripe whose row gives the label."""
    directory, labels = tmp_path_factory.mktemp("images"), np.arange(200, dtype=np.uint8) % 10
    images = np.random.default_rng(0).integers(150, size=(200, 28, 28), dtype=np.uint8)
    images[np.arange(200), 4 + 2 * labels] = 255
    for prefix in ("train", "t10k"):
        for name, header_size, values in (("labels-idx1", 8, labels), ("images-idx3", 16, images)):
            content = gzip.compress(bytes(header_size) + values.tobytes(), 1)
            (directory / f"{prefix}-{name}-ubyte.gz").write_bytes(content)
    return directory


@pytest.fixture(params=["autoencoder", "forecaster", "perceptron", "convolutional"])
def task(request: pytest.FixtureRequest, image_directory: Path) -> SupervisedTask:
    if request.param in ("autoencoder", "forecaster"):
        return create_supervised_task(request.param, hidden_size=24)
    directory = str(image_directory)
    return create_supervised_task("fashion_mnist", model=request.param, data_directory=directory)


def create_supervised_task(name: str, **options: Any) -> SupervisedTask:
    task = create_task(TaskSpec(name, options), seed=1)
    assert isinstance(task, SupervisedTask)
    return task


def train_federated(task: SupervisedTask, round_count: int) -> np.ndarray:
    weights = task.create_weights()
    for seed in range(round_count):
        jobs = [
            TrainingJob(weights, index + len(task.classes) * seed, index, seed)
            for index in range(len(task.classes))
        ]
        weights = weights + 2 * np.mean([update.delta for update in task.train(jobs)], axis=0)
    return weights


def test_gradient_of_every_tensor_matches_finite_differences(task: SupervisedTask) -> None:
    generator = np.random.default_rng(0)
    weights = task.create_weights() + generator.normal(0, 0.05, task.schema.size)
    examples = task.dataset.create_examples(task.get_device_rows(0, 0)[:5], 0)
    inputs, targets = (array.astype(np.float64) for array in examples)

    def compute_loss(weights: np.ndarray) -> float:
        outputs = task.network.predict(weights, inputs)
        if len(task.classes) == 10:
            return float(-(compute_log_probabilities(outputs) * targets).sum(axis=1).mean())
        return float(((outputs - targets) ** 2).mean())

    gradients = np.full((1, len(weights)), np.nan)
    losses = task.network.compute_gradients(
        weights[None], inputs[None], targets[None], 3, gradients
    )
    assert losses[0] == pytest.approx(compute_loss(weights))
    for tensor in task.schema.tensors:
        direction = np.zeros_like(weights)
        task.schema.split_vector(direction)[tensor.name][:] = generator.normal(
            0, 1e-8, tensor.shape
        )
        expected = (compute_loss(weights + direction) - compute_loss(weights - direction)) / 2
        assert gradients[0] @ direction / 3 == pytest.approx(expected, rel=1e-4, abs=1e-15)


def test_grouping_of_jobs_changes_no_bit(task: SupervisedTask) -> None:
    weights = task.create_weights()
    jobs = [
        TrainingJob(weights * (1 + index / 50), index, index % 6, 7 * index, index // 20)
        for index in range(25)
    ]
    for job, together in zip(jobs, task.train(jobs), strict=True):
        (alone,) = task.train([job])
        assert (alone.delta.tobytes(), *alone[1:]) == (together.delta.tobytes(), *together[1:])


def test_training_lowers_held_out_loss_and_drift_raises_it(task: SupervisedTask) -> None:
    weights = train_federated(task, 40)
    trained = task.evaluate(weights)
    assert trained.loss < task.evaluate(task.create_weights()).loss / 3
    assert trained.loss <= trained.worst_class_loss
    if len(task.classes) != 10:  # The horizontal stripes of the images are invariant to drift.
        assert task.evaluate(weights, drift=3).loss > 1.5 * trained.loss


def test_default_autoencoder_has_about_50000_parameters() -> None:
    assert create_task(TaskSpec()).schema.size == 49_664


def test_scale_options_change_units_only() -> None:
    plain = create_supervised_task("forecaster")
    scaled = create_supervised_task("forecaster", weight_scale=1024, update_scale=2)
    (expected,) = plain.train([TrainingJob(plain.create_weights(), 0, 0, 0)])
    (actual,) = scaled.train([TrainingJob(scaled.create_weights(), 0, 0, 0)])
    assert np.array_equal(actual.delta, 2048 * expected.delta)
    assert scaled.evaluate(scaled.create_weights()) == plain.evaluate(plain.create_weights())


def test_zero_last_layer_gives_zero_outputs() -> None:
    task = create_supervised_task("forecaster", zero_last_layer=True)
    assert task.create_weights().any()
    assert not task.network.predict(task.create_weights(), np.ones((1, 72), np.float32)).any()


def test_recall_uses_the_threshold_that_five_percent_of_negatives_exceed() -> None:
    # 95 to 99 exceed the threshold of 94.
    assert compute_recall(np.arange(100.0), np.array([0, 94, 94.5, 200])) == 0.5


def test_image_devices_hold_two_labels_of_one_group(image_directory: Path) -> None:
    task = create_supervised_task("fashion_mnist", data_directory=str(image_directory))
    for device_index in range(30):
        labels = set(task.get_device_rows(device_index, device_index % 10)[:, -1].tolist())
        assert len(labels) == 2
        assert {label >= 7 for label in labels} == {device_index % 10 >= 7}


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        (TaskSpec("unknown"), "task must be one of"),
        (TaskSpec("missing_module:Task"), "No module named 'missing_module'"),
        (TaskSpec("builtins:dict"), "lacks .*schema"),
        (TaskSpec("autoencoder", {"hidden": 3}), "unknown field `hidden`"),
        (TaskSpec("autoencoder", {"hidden_size": 10_000, "code_size": 10_000}), "the limit is"),
        (TaskSpec("fashion_mnist", {"data_directory": "missing"}), "dataset-fashion-mnist"),
    ],
)
def test_invalid_task_names_the_cause(spec: TaskSpec, message: str) -> None:
    with pytest.raises(InputError, match=message):
        create_task(spec)


@pytest.mark.external
@pytest.mark.parametrize("model", ["perceptron", "convolutional"])
def test_models_learn_the_real_fashion_mnist(model: str) -> None:
    task = create_supervised_task("fashion_mnist", model=model)
    evaluation = task.evaluate(train_federated(task, 150))
    assert evaluation.loss < 1
    assert np.mean(evaluation.class_recalls) > 0.75
