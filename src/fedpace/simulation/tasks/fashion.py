"""Fashion-MNIST classification at 14 by 14 pixels, with two labels on each device."""

import gzip
import zlib
from pathlib import Path
from typing import Literal

import numpy as np

from fedpace.errors import InputError
from fedpace.model.schema import Vector
from fedpace.simulation.tasks.convolution import Convolution, ConvolutionalNetwork
from fedpace.simulation.tasks.interface import MAJORITY, MINORITY, DataClass
from fedpace.simulation.tasks.networks import (
    Array,
    DenseNetwork,
    Network,
    compute_log_probabilities,
    differentiate_cross_entropy,
)
from fedpace.simulation.tasks.supervised import (
    VALIDATION_ROW_COUNT,
    Scale,
    Size,
    SupervisedTask,
    TaskOptions,
    compute_recall,
)

IMAGE_SIZE = 14
_LABELS = (
    "top",
    "trouser",
    "pullover",
    "dress",
    "coat",
    "sandal",
    "shirt",
    "sneaker",
    "bag",
    "boot",
)
_FIRST_MINORITY_LABEL = 7
_DEVICE_IMAGES_PER_LABEL = 24
_HELD_OUT_IMAGES_PER_LABEL = 300
_PIXEL_MEAN, _PIXEL_DEVIATION = 73, 83


class FashionOptions(TaskOptions, frozen=True):
    """The perceptron has 11,354 parameters, and the convolutional model 9,858."""

    model: Literal["perceptron", "convolutional"] = "perceptron"
    hidden_size: Size = 48  # Of the perceptron's first layer.
    learning_rate: Scale = 0.03
    data_directory: str = "/usr/share/datasets/fashion-mnist"

    def create_task(self, seed: int) -> SupervisedTask:
        network: Network
        if self.model == "perceptron":
            sizes = [IMAGE_SIZE**2, self.hidden_size, 32, len(_LABELS)]
            network = DenseNetwork(sizes, differentiate_cross_entropy)
        else:
            convolutions = [Convolution(4, 2, 8), Convolution(3, 1, 16)]
            network = ConvolutionalNetwork(IMAGE_SIZE, convolutions, [32, len(_LABELS)])
        return SupervisedTask(self, network, FashionDataset(Path(self.data_directory)), seed)


class FashionDataset:
    """A row holds an image's pixels and then its label, as bytes."""

    classes = tuple(
        DataClass(name, 1 / len(_LABELS), MAJORITY if label < _FIRST_MINORITY_LABEL else MINORITY)
        for label, name in enumerate(_LABELS)
    )

    def __init__(self, directory: Path) -> None:
        self._training_rows = _read_rows_by_label(directory, "train")
        test_rows = _read_rows_by_label(directory, "t10k")
        self._held_out_rows = np.concatenate(
            [rows[:_HELD_OUT_IMAGES_PER_LABEL] for rows in test_rows]
        )
        self._validation_rows = [rows[_HELD_OUT_IMAGES_PER_LABEL:] for rows in test_rows]

    def create_device_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        return self._draw_rows(
            self._training_rows, _DEVICE_IMAGES_PER_LABEL, class_index, generator
        )

    def create_validation_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        """Return test images that `score_model` does not use."""
        count = VALIDATION_ROW_COUNT // 2
        return self._draw_rows(self._validation_rows, count, class_index, generator)

    def _draw_rows(
        self, source: list[Array], count: int, class_index: int, generator: np.random.Generator
    ) -> Array:
        """The second label comes from the same group, so that a group's data stays exclusive."""
        group = self.classes[class_index].group
        labels = [label for label, item in enumerate(self.classes) if item.group == group]
        labels.remove(class_index)
        shards = [
            generator.choice(source[label], count)
            for label in (class_index, generator.choice(labels))
        ]
        return generator.permutation(np.concatenate(shards))

    def create_examples(self, rows: Array, drift: float) -> tuple[Array, Array]:
        inputs = rows[..., :-1].astype(np.float32)
        inputs -= _PIXEL_MEAN
        inputs *= 1 / _PIXEL_DEVIATION
        if drift:
            images = inputs.reshape(-1, IMAGE_SIZE)
            inputs = np.roll(images, round(drift), axis=1).reshape(inputs.shape)
        return inputs, np.eye(len(_LABELS), dtype=np.float32)[rows[..., -1]]

    def score_model(self, network: Network, weights: Vector, drift: float) -> tuple[Array, Array]:
        """Recall treats each label as the positive class against all others."""
        inputs, targets = self.create_examples(self._held_out_rows, drift)
        scores = compute_log_probabilities(network.predict(weights, inputs))
        losses, recalls = [], []
        for label_scores, is_positive in zip(scores.T, targets.T > 0, strict=True):
            losses.append(-float(label_scores[is_positive].mean()))
            recalls.append(compute_recall(label_scores[~is_positive], label_scores[is_positive]))
        return np.array(losses), np.array(recalls)


def _read_rows_by_label(directory: Path, prefix: str) -> list[Array]:
    try:
        labels = _read_idx_file(directory / f"{prefix}-labels-idx1-ubyte.gz", 1)
        images = _read_idx_file(directory / f"{prefix}-images-idx3-ubyte.gz", 3)
        blocks = images.reshape(len(labels), IMAGE_SIZE, 2, IMAGE_SIZE, 2)
    except (OSError, EOFError, ValueError, zlib.error) as error:
        raise InputError(
            f"cannot read Fashion-MNIST from data_directory={directory}: {error}. "
            "On Debian, run `apt-get install dataset-fashion-mnist`"
        ) from error
    row_sums = blocks[:, :, 0].astype(np.uint16) + blocks[:, :, 1]
    pixels = ((row_sums[..., 0] + row_sums[..., 1]) // 4).astype(np.uint8)
    rows = np.column_stack([pixels.reshape(len(labels), -1), labels])
    return [rows[labels == label] for label in range(len(_LABELS))]


def _read_idx_file(path: Path, dimension_count: int) -> Array:
    """The header is a four-byte type code, and four bytes for the length of each dimension."""
    with gzip.open(path) as file:
        return np.frombuffer(file.read(), np.uint8, offset=4 + 4 * dimension_count)
