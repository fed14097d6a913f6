"""The signed log position that a device stores and returns, which proves what it was told.

    position = base64url(MessagePack of SignedPosition, then 8 bytes of its HMAC-SHA256)

The key depends on the installation and its last import. A position from another model, from a
drill, or from before a recovery therefore has no valid signature, and is ignored.
"""

import base64
import functools
import hmac
from typing import NamedTuple

import msgspec

from fedpace.ledger.state import Metadata
from fedpace.protocol.messages import MAX_POSITION_LENGTH

_SIGNATURE_BYTES = 8


class SignedPosition(NamedTuple):
    sequence: int
    run_id: int
    version: int
    withheld_count: int  # The version minus the inference version, which is usually one byte.

    def is_lost(self, metadata: Metadata) -> bool:
        """Return whether the history lacks this position. `metadata` must follow a read barrier."""
        run_id = metadata.runs.find_run_id(self.sequence)
        return self.sequence > metadata.sequence or run_id not in (None, self.run_id)


class PositionSigner:
    def __init__(self, root_secret: bytes, *ledger_identity: object) -> None:
        self._key = hmac.digest(root_secret, f"position.{ledger_identity!r}".encode(), "sha256")
        # Every answer between two records has the same position.
        self._encode_position = functools.lru_cache(maxsize=1)(self._build_text)

    def sign_position(self, metadata: Metadata) -> str:
        run_id = metadata.runs.find_run_id(metadata.sequence) or 0
        withheld_count = metadata.version - metadata.get_highest_served_version()
        return self._encode_position(
            SignedPosition(metadata.sequence, run_id, metadata.version, withheld_count)
        )

    def verify_position(self, text: str) -> SignedPosition | None:
        """Return None unless this ledger has signed `text`."""
        if not _SIGNATURE_BYTES < len(text) <= MAX_POSITION_LENGTH:
            return None
        try:
            data = base64.urlsafe_b64decode(text + "==")
        except ValueError:
            return None
        body, signature = data[:-_SIGNATURE_BYTES], data[-_SIGNATURE_BYTES:]
        if not hmac.compare_digest(signature, self._compute_signature(body)):
            return None
        return msgspec.msgpack.decode(body, type=SignedPosition)

    def _build_text(self, position: SignedPosition) -> str:
        body = msgspec.msgpack.encode(position)
        return base64.urlsafe_b64encode(body + self._compute_signature(body)).decode().rstrip("=")

    def _compute_signature(self, body: bytes) -> bytes:
        return hmac.digest(self._key, body, "sha256")[:_SIGNATURE_BYTES]
