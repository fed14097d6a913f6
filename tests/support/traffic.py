"""Uploads and queries against a running installation, through the product's own clients."""

import asyncio
import json

import numpy as np

from fedpace.client.device import DeviceClient
from fedpace.deployment.sources import create_admin_client
from tests.support.installations import run_fedpace
from tests.support.waiting import wait_until

# Every update becomes a version at once.
FAST_SETTINGS = [
    "policy.name=fedbuff",
    "policy.options.buffer_size=1",
    "minimum_interval_seconds=0",
    "maximum_interval_seconds=0.2",
]


def open_device(connection, device_id, urls=None):
    token = connection.get_device_token(device_id)
    urls = urls or connection.urls
    return DeviceClient(
        urls, connection.model_name, device_id, token, ssl_context=connection.ssl_context
    )


def upload_constant(connection, device_id, value=0.01, base=None, **options):
    """Upload a constant update on `base`, by default the current version. Return its receipt."""
    with open_device(connection, device_id) as device:
        base = base or device.check_in()
        delta = np.full(base.length // 4, value, np.float32)
        return device.upload_update(base, delta, sample_count=1, **options)


def upload_and_resolve(connection, device_id, value=0.01, **options):
    """Upload a constant update on the current version, and return its final receipt."""
    base_version = upload_constant(connection, device_id, value, **options).base_version
    with open_device(connection, device_id) as device:
        wait_until(lambda: device.get_receipt(base_version).status != "pending")
        return device.get_receipt(base_version)


def call_admin(connection, call):
    """Return the result of `await call(admin_client)`."""

    async def run_call():
        async with create_admin_client(connection) as client:
            return await call(client)

    return asyncio.run(run_call())


def get_status(connection):
    return call_admin(connection, lambda client: client.get_status())


def run_json(*arguments):
    return json.loads(run_fedpace(*arguments, "--json").stdout.splitlines()[-1])
