"""The administrator's calls for labels and channels."""

from collections.abc import Mapping

import msgspec

from fedpace.client.admin import AdminClient
from fedpace.errors import UnavailableError
from fedpace.ledger.records import encode_record
from fedpace.ledger.state import Metadata
from fedpace.protocol.labels import LabelSet
from fedpace.protocol.rollout_status import ChannelRequest
from fedpace.rollout.labels import build_label_records

_MAX_ATTEMPT_COUNT = 10


async def change_device_labels(client: AdminClient, changes: Mapping[str, LabelSet]) -> None:
    """Apply each device_id's change; see `fedpace.protocol.labels.change_labels`.

    A large change takes several records. After a failure, repeating all of it is harmless.
    """
    metadata = await client.get_metadata()
    revision = metadata.labels.revision
    for record in build_label_records(changes, metadata.labels):
        encode_record(record, metadata.format_version)  # An older node cannot explain this.
        for _ in range(_MAX_ATTEMPT_COUNT):
            if await client.commit_record(msgspec.structs.replace(record, revision=revision)):
                break
            revision = (await client.get_metadata()).labels.revision
        else:
            raise UnavailableError(
                f"the labels did not change in {_MAX_ATTEMPT_COUNT} attempts; "
                "another administrator may be changing them"
            )
        revision += 1


async def promote_version(
    client: AdminClient, version: int | None = None, stage: str | None = None
) -> Metadata:
    """Release `version` to `stage`; see ChannelRequest for the defaults.

    It takes one step, also if the coordinator or a lost answer's request has just taken that step.
    """
    first_position = None

    def build_request(metadata: Metadata) -> ChannelRequest | None:
        nonlocal first_position, version
        release = metadata.channels.release
        position = metadata.inference_version, list(release.stages) if release else []
        if version is None and release is not None and first_position is None:
            version = release.offer.version
        first_position = first_position or position
        is_released = release is not None and version in (None, release.offer.version)
        if version is None or stage is None:
            is_done = position != first_position and (stage is None or not is_released)
        else:
            is_done = position != first_position and version == metadata.inference_version
        if is_done or (is_released and stage in position[1]):
            return None
        return ChannelRequest(
            metadata.control_epoch, "promote", metadata.pin is not None, version, stage
        )

    return await client.change_metadata(build_request)


async def abort_release(client: AdminClient, *, is_pinned: bool = True) -> Metadata:
    """End the release. With `is_pinned`, no other one starts by itself until `unpin_model`."""
    version = None

    def build_request(metadata: Metadata) -> ChannelRequest | None:
        nonlocal version
        release, abort = metadata.channels.release, metadata.channels.last_abort
        should_pin = is_pinned or metadata.pin is not None
        if version is None and release is not None:
            version = release.offer.version
        if abort is None or abort.aborted_version != version:
            return ChannelRequest(metadata.control_epoch, "abort", should_pin, version)
        # The coordinator's own abort may have come first.
        needs_pin = should_pin and metadata.pin is None
        return ChannelRequest(metadata.control_epoch, "pin", True) if needs_pin else None

    return await client.change_metadata(build_request)
