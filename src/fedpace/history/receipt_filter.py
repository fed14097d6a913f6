"""A Bloom filter of the identities (device index, base version) of receipts.

It never excludes an identity that it holds, and admits about 0.4% of the others. All bits of an
identity lie in one 64-bit word. Seals store such filters, so the hash must never change.
"""

import struct
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

_IDENTITIES_PER_WORD = 4
_MAX_UINT64 = (1 << 64) - 1
_WORD_FORMAT = struct.Struct("<Q")

_Integers = NDArray[np.integer]


class ReceiptKey(NamedTuple):
    """An identity with its hash, which a lookup computes once for all filters."""

    device_index: int
    base_version: int
    word_selector: int
    mask: int


def compute_receipt_key(device_index: int, base_version: int) -> ReceiptKey:
    selector, mask = _hash_identities(int(device_index), int(base_version))
    return ReceiptKey(device_index, base_version, selector, mask)


def build_filter(device_indexes: _Integers, base_versions: _Integers) -> bytes:
    words = np.zeros(len(device_indexes) // _IDENTITIES_PER_WORD + 1, "<u8")
    selectors, masks = _hash_identities(device_indexes.astype("u8"), base_versions.astype("u8"))
    np.bitwise_or.at(words, selectors.view(np.int64) % len(words), masks)
    return words.tobytes()


def is_excluded(receipt_filter: bytes, key: ReceiptKey) -> bool:
    word_index = key.word_selector % (len(receipt_filter) // _WORD_FORMAT.size)
    word: int = _WORD_FORMAT.unpack_from(receipt_filter, word_index * _WORD_FORMAT.size)[0]
    return word & key.mask != key.mask


def _hash_identities(device_indexes: Any, base_versions: Any) -> tuple[Any, Any]:
    """Return the word selectors and the masks, for two integers or two arrays of uint64.

    The constants are those of SplitMix64. The low 36 bits select six bits, and the others a word.
    """
    hashes = (base_versions * 0x9E3779B97F4A7C15 + device_indexes) & _MAX_UINT64
    hashes = ((hashes ^ (hashes >> 30)) * 0xBF58476D1CE4E5B9) & _MAX_UINT64
    hashes = ((hashes ^ (hashes >> 27)) * 0x94D049BB133111EB) & _MAX_UINT64
    hashes ^= hashes >> 31
    masks = 0
    for shift in range(0, 36, 6):
        masks |= 1 << ((hashes >> shift) & 63)
    return hashes >> 36, masks
