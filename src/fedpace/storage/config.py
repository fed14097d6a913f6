"""A node's storage limits."""

from typing import Annotated

import msgspec


class StorageConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Uploads are refused below this much free space, which is left to the ledger and checkpoints.
    reserved_disk_bytes: Annotated[int, msgspec.Meta(ge=0)] = 1 << 30
