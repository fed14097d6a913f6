"""A Bloom filter of the identities (device index, base version) of receipts.

It never excludes an identity that it holds, and admits about 0.4% of the others. All bits of an
identity lie in one 64-bit word. Seals store such filters, so the hash must never change.
"""

import struct
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

_IDENTITIES_PER_WORD = 4
# The hash's low 36 bits select six bits of a word, and its other bits select the word.
_BIT_INDEX_SHIFTS = np.arange(0, 36, 6, dtype=np.uint64)[:, np.newaxis]
_WORD_SELECTOR_SHIFT = np.uint64(36)
_WORD_FORMAT = struct.Struct("<Q")

_Integers = NDArray[np.integer]


class ReceiptKey(NamedTuple):
    """An identity with its hash, which a lookup computes once for all filters."""

    device_index: int
    base_version: int
    word_selector: int
    mask: int


def compute_receipt_key(device_index: int, base_version: int) -> ReceiptKey:
    selectors, masks = _hash_identities(np.array([device_index]), np.array([base_version]))
    return ReceiptKey(device_index, base_version, selectors.item(), masks.item())


def build_filter(device_indexes: _Integers, base_versions: _Integers) -> bytes:
    words = np.zeros(len(device_indexes) // _IDENTITIES_PER_WORD + 1, "<u8")
    selectors, masks = _hash_identities(device_indexes, base_versions)
    np.bitwise_or.at(words, selectors.view(np.int64) % len(words), masks)
    return words.tobytes()


def is_excluded(receipt_filter: bytes, key: ReceiptKey) -> bool:
    word_index = key.word_selector % (len(receipt_filter) // _WORD_FORMAT.size)
    word: int = _WORD_FORMAT.unpack_from(receipt_filter, word_index * _WORD_FORMAT.size)[0]
    return word & key.mask != key.mask


def _hash_identities(
    device_indexes: _Integers, base_versions: _Integers
) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
    """Return the word selectors and the masks. The constants are those of SplitMix64."""
    hashes = base_versions.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    hashes += device_indexes.astype(np.uint64)
    hashes = (hashes ^ (hashes >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    hashes = (hashes ^ (hashes >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    hashes ^= hashes >> np.uint64(31)
    bits = np.uint64(1) << ((hashes >> _BIT_INDEX_SHIFTS) & np.uint64(63))
    return hashes >> _WORD_SELECTOR_SHIFT, np.bitwise_or.reduce(bits)
