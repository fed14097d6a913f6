"""A `Model` that runs a PyTorch module, with the jobs mapped over by `torch.func.vmap`."""

import numpy as np
import torch
from torch import nn

from benchmarks.policy.suite.autodiff import Array
from benchmarks.policy.suite.network import Phase
from fedpace.model.schema import ModelSchema, TensorSpec, Vector


def _create_autoencoder() -> nn.Module:
    return nn.Sequential(
        nn.Unflatten(1, (1, 24)),
        nn.Conv1d(1, 8, 4, stride=2, padding=1),
        nn.GELU(),
        nn.Flatten(),
        nn.Linear(96, 8),
        nn.Linear(8, 96),
        nn.GELU(),
        nn.Unflatten(1, (8, 12)),
        nn.ConvTranspose1d(8, 1, 4, stride=2, padding=1),
        nn.Flatten(),
    )


class TorchAutoencoder:
    """A convolutional autoencoder of 24 readings, with the mean squared error."""

    def __init__(self) -> None:
        torch.set_num_threads(1)
        self._module = _create_autoencoder()
        parameters = self._module.named_parameters()
        self.schema = ModelSchema(
            tuple(TensorSpec(name, tuple(tensor.shape)) for name, tensor in parameters)
        )

    def create_weights(self, generator: np.random.Generator) -> Vector:
        torch.manual_seed(int(generator.integers(2**31)))
        return nn.utils.parameters_to_vector(_create_autoencoder().parameters()).detach().numpy()

    def compute_losses(self, weights: Array, inputs: Array, targets: Array) -> Array:
        return self._compute_losses(torch.tensor(weights), inputs, targets).numpy()

    def compute_gradients(
        self, weights: Array, inputs: Array, targets: Array, row_weights: Array, phase: Phase
    ) -> tuple[Array, Array]:
        variable = torch.tensor(weights, requires_grad=True)
        losses = self._compute_losses(variable, inputs, targets)
        losses.backward(torch.tensor(row_weights))
        return losses.detach().numpy(), variable.grad.numpy()

    def _compute_losses(self, weights: torch.Tensor, inputs: Array, targets: Array) -> torch.Tensor:
        tensors = self.schema.tensors
        parts = weights.split([tensor.size for tensor in tensors], dim=1)
        parameters = {
            tensor.name: part.reshape(-1, *tensor.shape)
            for tensor, part in zip(tensors, parts, strict=True)
        }
        run_module = torch.func.vmap(torch.func.functional_call, in_dims=(None, 0, 0))
        outputs = run_module(self._module, parameters, torch.tensor(inputs))
        return (outputs - torch.tensor(targets)).square().mean(-1)
