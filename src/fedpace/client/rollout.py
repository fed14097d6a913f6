"""The administrator's calls for labels and channels."""

from collections.abc import Mapping, Sequence

import msgspec

from fedpace.client.admin import AdminClient
from fedpace.errors import FedpaceError, UnavailableError
from fedpace.ledger.records import LabelRecord, encode_record
from fedpace.ledger.state import Metadata
from fedpace.protocol.labels import LabelSet, unify_spellings, validate_label_sets
from fedpace.protocol.rollout_status import ChannelRequest
from fedpace.rollout.channels import get_default_stage
from fedpace.rollout.labels import build_label_records
from fedpace.rollout.state import LabelCatalog

_MAX_ATTEMPT_COUNT = 10


async def change_device_labels(client: AdminClient, changes: Mapping[str, LabelSet]) -> None:
    """Apply each device_id's change; see `fedpace.protocol.labels.change_labels`.

    A large change takes several records. After a failure, repeating all of it is harmless.
    """
    metadata = await client.get_metadata()
    revision = metadata.labels.revision
    changes = unify_spellings(changes, metadata.labels.count_devices())
    label_records = list(build_label_records(changes, metadata.labels, metadata.format_version))
    # Without earlier labels, `build_label_records` has validated the result.
    if any(record.is_partial for record in label_records) and any(metadata.labels.label_sets):
        await _validate_result(client, metadata.labels, label_records)
    for record in label_records:
        encode_record(record, metadata.format_version)  # An older node cannot explain this.
        for _ in range(_MAX_ATTEMPT_COUNT):
            current = msgspec.structs.replace(record, revision=revision)
            if await client.commit_record(current, needs_confirmation=record is label_records[-1]):
                break
            revision = (await client.get_metadata()).labels.revision
        else:
            raise UnavailableError(
                f"the labels did not change in {_MAX_ATTEMPT_COUNT} attempts; "
                "another administrator may be changing them"
            )
        revision += 1


async def _validate_result(
    client: AdminClient, catalog: LabelCatalog, label_records: Sequence[LabelRecord]
) -> None:
    """Raise InputError, before any record is logged, if all of them would exceed a limit."""
    counts = catalog.count_sets()
    for record in label_records:
        body = msgspec.structs.replace(record, is_partial=True)
        changes = await client.request_json(
            "POST", "label-counts", list[tuple[LabelSet, int]], body
        )
        counts.update(dict(changes))
    validate_label_sets([labels for labels, count in counts.items() if labels and count > 0])


async def promote_version(
    client: AdminClient, version: int | None = None, stage: str | None = None
) -> None:
    """Release `version` to `stage`; see ChannelRequest for the defaults.

    It takes one step, also if the coordinator or another command has just taken that step.
    """
    first: Metadata | None = None

    def build_request(metadata: Metadata) -> ChannelRequest | None:
        nonlocal first, version
        if first is None:
            first = metadata
            if version is None and first.channels.release is not None:
                version = first.channels.release.offer.version
        accepted = first.channels.accepted
        target_version = accepted.version if version is None and accepted else version
        stages = _list_stages(metadata, target_version)
        if (
            first.inference_version != target_version == metadata.inference_version
            or stage in stages
            or (stage is None and stages != _list_stages(first, target_version) and stages)
        ):
            return None
        if version is None and _get_served_versions(metadata) != _get_served_versions(first):
            raise FedpaceError(
                "another change of the served versions overtook the promotion; check "
                "`fedpace rollout status` before repeating it"
            )
        # With the defaults resolved, a node can tell this request's record from another's.
        if version is None:  # A change since the first attempt may have withdrawn the acceptance.
            accepted = metadata.channels.accepted
            target_version = None if accepted is None else accepted.version
        next_stage = get_default_stage(metadata, target_version) if stage is None else stage
        return ChannelRequest(
            metadata.control_epoch, "promote", metadata.pin is not None, target_version, next_stage
        )

    await client.change_metadata(build_request)


def _list_stages(metadata: Metadata, version: int | None) -> list[str]:
    """Return the stages that the release of `version` has reached, if it is in progress."""
    release = metadata.channels.release
    return release.stages if release is not None and release.offer.version == version else []


def _get_served_versions(metadata: Metadata) -> tuple[int, int]:
    return metadata.inference_version, metadata.get_highest_served_version()


async def abort_release(client: AdminClient, *, is_pinned: bool = True) -> None:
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

    await client.change_metadata(build_request)
