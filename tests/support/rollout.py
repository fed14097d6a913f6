"""Labels and channels on a `MemoryCoordinator`."""

import msgspec

from fedpace.deployment.overrides import override_settings
from fedpace.ledger import records
from fedpace.ledger.check_in import build_check_in
from fedpace.ledger.devices import compute_device_key
from fedpace.protocol.rollout_status import ChannelRequest
from fedpace.rollout import channels
from fedpace.rollout.labels import build_label_records
from fedpace.rollout.membership import find_release


def prepare_label_records(coordinator, changes):
    catalog = coordinator.state.metadata.labels
    built = build_label_records(changes, catalog, coordinator.state.format_version)
    return [
        msgspec.structs.replace(record, revision=revision)
        for revision, record in enumerate(built, catalog.revision)
    ]


def change_settings(coordinator, *assignments):
    state = coordinator.state
    settings = override_settings(state.settings, assignments)
    assert coordinator.apply_record(records.SettingsRecord(state.control_epoch, settings))


def publish_update(coordinator, device_id="trainer"):
    coordinator.upload_updates((device_id, coordinator.state.version, 1.0))
    coordinator.publish_version()


def prepare_channel_record(coordinator, action, version=None, stage=None, is_pinned=False):
    state = coordinator.state
    request = ChannelRequest(state.control_epoch, action, is_pinned, version, stage)
    writer = "first", state.incarnations["first"], coordinator.get_time()
    record = channels.build_record(state.metadata, request, *writer)
    weights = None if version is None else state.versions[version].inference
    return msgspec.structs.replace(record, weights=weights)


def change_channels(coordinator, action, **options):
    assert coordinator.apply_record(prepare_channel_record(coordinator, action, **options))


def check_in(state, device_id, features=frozenset()):
    release = find_release(state, compute_device_key(device_id))
    return build_check_in(state, features, 0.0, canary=release and release.offer)


def store_labels(coordinator, changes):
    for record in prepare_label_records(coordinator, changes):
        assert coordinator.apply_record(record)
