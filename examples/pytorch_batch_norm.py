"""Train a PyTorch classifier with BatchNorm on devices that each see a skewed mix of classes.

    pip install torch
    python examples/pytorch_batch_norm.py create model.safetensors
    fedpace init example --model model.safetensors --set maximum_interval_seconds=1
    fedpace serve example                                   # in a second terminal
    python examples/pytorch_batch_norm.py train example
    fedpace model export example trained.safetensors
    python examples/pytorch_batch_norm.py evaluate trained.safetensors

`train_device` is the part that belongs on a device. The rest simulates a fleet with threads.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import safetensors.torch
import torch
import typer
from torch import nn

from fedpace.client.device import DeviceClient
from fedpace.deployment.connection import load_connection
from fedpace.model.schema import join_tensors
from fedpace.protocol.reasons import Reason, RefusedError

HOUR_COUNT = 24
CLASS_COUNT = 4
BATCH_SIZE = 32

Dataset = tuple[torch.Tensor, torch.Tensor]
app = typer.Typer(help=__doc__.splitlines()[0], no_args_is_help=True)


def build_network() -> nn.Module:
    return nn.Sequential(
        nn.Linear(HOUR_COUNT, 32), nn.BatchNorm1d(32), nn.ReLU(), nn.Linear(32, CLASS_COUNT)
    )


def generate_dataset(seed: int, sample_count: int, skew: float) -> Dataset:
    """Return noisy daily load profiles in watts. The class is the time of the peak."""
    generator = torch.Generator().manual_seed(seed)
    mix = torch.softmax(skew * torch.randn(CLASS_COUNT, generator=generator), 0)
    labels = torch.multinomial(mix, sample_count, replacement=True, generator=generator)
    peak_distance = torch.arange(HOUR_COUNT) - (6 + 4 * labels[:, None])
    noise = torch.randn(sample_count, HOUR_COUNT, generator=generator)
    return 300 + 200 * torch.exp(-(peak_distance**2) / 8) + 80 * noise, labels


def train_network(network: nn.Module, dataset: Dataset) -> float:
    """Run one epoch. Return the downloaded model's loss in evaluation mode, as it is served."""
    with torch.no_grad():
        base_loss = nn.functional.cross_entropy(network.eval()(dataset[0]), dataset[1]).item()
    optimizer = torch.optim.SGD(network.train().parameters(), lr=0.05)
    for inputs, labels in zip(*(tensor.split(BATCH_SIZE) for tensor in dataset), strict=True):
        optimizer.zero_grad()
        loss = nn.functional.cross_entropy(network(inputs), labels)
        loss.backward()
        optimizer.step()
    return base_loss


def train_device(client: DeviceClient, dataset: Dataset, update_count: int) -> None:
    network, schema = build_network(), client.get_schema()
    for _ in range(update_count):
        while (check_in := client.check_in()).action == "wait":
            time.sleep(check_in.retry_after_seconds)
        model = client.download_model(check_in)
        tensors = schema.split_vector(model.weights)
        network.load_state_dict({name: torch.tensor(values) for name, values in tensors.items()})
        loss = train_network(network, dataset)
        # state_dict() includes BatchNorm's buffers. The schema's order is not state_dict()'s.
        state = network.state_dict()
        trained = join_tensors(state[tensor.name].numpy() for tensor in schema.tensors)
        try:
            client.upload_update(
                model, trained - model.weights, sample_count=len(dataset[1]), training_loss=loss
            )
        except RefusedError as error:
            if error.reason != Reason.TOO_STALE:
                raise
        print(f"{client.device_id}: base_version={model.version} training_loss={loss:.3f}")


@app.command("create")
def create_model(path: Path) -> None:
    """Write the initial weights."""
    torch.manual_seed(0)
    safetensors.torch.save_file(build_network().state_dict(), path)


@app.command("train")
def train_fleet(directory: Path, device_count: int = 20, update_count: int = 40) -> None:
    """Run devices against the installation in DIRECTORY."""
    connection = load_connection(directory)
    torch.set_num_threads(1)

    def run_device(index: int) -> None:
        device_id = f"meter-{index}"
        with DeviceClient(
            connection.urls,
            connection.model_name,
            device_id,
            connection.get_device_token(device_id),
            ssl_context=connection.ssl_context,
        ) as client:
            train_device(client, generate_dataset(index + 1, 256, skew=1.0), update_count)

    with ThreadPoolExecutor(device_count) as executor:
        list(executor.map(run_device, range(device_count)))


@app.command("evaluate")
def evaluate_model(path: Path) -> None:
    """Print the held-out loss and accuracy. Evaluation mode uses the running statistics."""
    network = build_network().eval()
    network.load_state_dict(safetensors.torch.load_file(path))
    inputs, labels = generate_dataset(0, 10_000, skew=0.0)
    with torch.no_grad():
        outputs = network(inputs)
    loss = nn.functional.cross_entropy(outputs, labels)
    print(f"loss={loss:.3f} accuracy={(outputs.argmax(1) == labels).float().mean():.3f}")


if __name__ == "__main__":
    app()
