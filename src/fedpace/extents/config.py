"""A node's storage limits."""

from typing import Annotated

import msgspec

PositiveFloat = Annotated[float, msgspec.Meta(ge=1e-30)]
PositiveInteger = Annotated[int, msgspec.Meta(gt=0)]


class StorageConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Uploads are refused below this much free space, which is left to the ledger and checkpoints.
    reserved_disk_bytes: Annotated[int, msgspec.Meta(ge=0)] = 1 << 30
    # A writer starts a new file at this size. Space is reclaimed in whole files.
    max_file_bytes: PositiveInteger = 128 << 20
    # It also starts one at this age, or after a quarter of `retention.erase_after_days`.
    max_file_age_seconds: PositiveFloat = 600.0
    # The highest rate at which the node fetches missing copies.
    #
    # Woodmere writes 13 MB/s, so repair makes up for an hour of downtime in 12 minutes.
    repair_bytes_per_second: PositiveInteger = 64 << 20
    scrub_bytes_per_second: PositiveInteger = 16 << 20  # The rate of checksum verification.
    # The longest pause between two scrubs. Small histories are scrubbed more often.
    max_scrub_interval_seconds: PositiveFloat = 86400.0
    # A node archives another node's share of a seal when that share is this late.
    archive_takeover_seconds: PositiveFloat = 30.0
