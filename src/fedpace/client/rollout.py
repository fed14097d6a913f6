"""The administrator's calls for labels and channels."""

from collections.abc import Mapping

import msgspec

from fedpace.client.admin import AdminClient
from fedpace.errors import UnavailableError
from fedpace.ledger.records import encode_record
from fedpace.protocol.labels import LabelSet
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
