"""A small convolutional classifier. Each convolution is a matrix product over image patches."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from fedpace.simulation.tasks.networks import (
    Array,
    DenseNetwork,
    apply_leaky_relu,
    backpropagate_leaky_relu,
    create_layer_tensors,
    differentiate_cross_entropy,
    split_layers,
)


class Convolution(NamedTuple):
    kernel_size: int
    stride: int
    channel_count: int


class ConvolutionalNetwork:
    """Unpadded convolutions of a square one-channel image, then dense layers.

    Kernels have the shape (height, width, input channels, output channels).
    """

    def __init__(
        self, image_size: int, convolutions: Sequence[Convolution], dense_sizes: Sequence[int]
    ) -> None:
        self._convolutions, self.tensors, self._matrix_shapes = convolutions, [], []
        self._image_shapes = [(image_size, image_size, 1)]
        for index, (kernel_size, stride, channel_count) in enumerate(convolutions):
            size, _, input_count = self._image_shapes[-1]
            kernel_shape = (kernel_size, kernel_size, input_count, channel_count)
            self.tensors += create_layer_tensors(f"convolution{index}", kernel_shape)
            self._matrix_shapes.append((math.prod(kernel_shape[:-1]), channel_count))
            size = (size - kernel_size) // stride + 1
            self._image_shapes.append((size, size, channel_count))
        self._head_offset = sum(tensor.size for tensor in self.tensors)
        feature_count = math.prod(self._image_shapes[-1])
        self._head = DenseNetwork([feature_count, *dense_sizes], differentiate_cross_entropy)
        self.tensors += self._head.tensors

    def predict(self, weights: Array, inputs: Array) -> Array:
        _, outputs = self._convolve(weights[None], inputs[None])
        features = outputs[-1].reshape(*inputs.shape[:-1], -1)
        return self._head.predict(weights[self._head_offset :], features)

    def compute_gradients(
        self, weights: Array, inputs: Array, targets: Array, scale: float, gradients: Array
    ) -> Array:
        patches, outputs = self._convolve(weights, inputs)
        features, head = outputs[-1].reshape(*inputs.shape[:2], -1), slice(self._head_offset, None)
        errors = np.empty_like(features)
        losses = self._head.compute_gradients(
            weights[:, head], features, targets, scale, gradients[:, head], errors
        )
        layers = split_layers(weights, self._matrix_shapes)
        layer_gradients = split_layers(gradients, self._matrix_shapes)
        for index in reversed(range(len(layers))):
            errors = errors.reshape(outputs[index].shape)
            backpropagate_leaky_relu(errors, outputs[index])
            kernel_gradient, bias_gradient = layer_gradients[index]
            np.matmul(patches[index].mT, errors, out=kernel_gradient)
            np.matmul(np.ones_like(errors[:1, :, :1]).mT, errors, out=bias_gradient)
            if index > 0:
                errors = self._sum_patches(errors @ layers[index][0].mT, index)
        return losses

    def _convolve(self, weights: Array, images: Array) -> tuple[list[Array], list[Array]]:
        """Return each layer's patches and outputs, as (devices, rows * positions, values)."""
        patches, outputs = [], []
        for index, (kernel, bias) in enumerate(split_layers(weights, self._matrix_shapes)):
            kernel_size, stride, _ = self._convolutions[index]
            images = images.reshape(-1, *self._image_shapes[index])
            windows = sliding_window_view(images, (kernel_size, kernel_size), axis=(1, 2))
            windows = np.moveaxis(windows[:, ::stride, ::stride], 3, -1)
            patches.append(windows.reshape(len(weights), -1, self._matrix_shapes[index][0]))
            images = patches[-1] @ kernel
            images += bias
            apply_leaky_relu(images)
            outputs.append(images)
        return patches, outputs

    def _sum_patches(self, patches: Array, layer_index: int) -> Array:
        """Add each patch back to the pixels of the layer's input that it came from."""
        kernel_size, stride, _ = self._convolutions[layer_index]
        image_shape, size = self._image_shapes[layer_index], self._image_shapes[layer_index + 1][0]
        patches = patches.reshape(-1, size, size, kernel_size, kernel_size, image_shape[-1])
        images, length = np.zeros((len(patches), *image_shape), patches.dtype), size * stride
        for row, column in np.ndindex(kernel_size, kernel_size):
            pixels = images[:, row : row + length : stride, column : column + length : stride]
            pixels += patches[:, :, :, row, column]
        return images
