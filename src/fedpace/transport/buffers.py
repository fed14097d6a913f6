"""Memory that is aligned for O_DIRECT."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedpace.model.encoding import ByteBuffer

# Every extent starts on a block boundary, so a torn write cannot damage an earlier extent.
BLOCK_BYTES = 4096
# The unit in which a large extent is written, read and checked.
CHUNK_BYTES = 8 << 20


def round_up_to_block(byte_count: int) -> int:
    return -(-byte_count // BLOCK_BYTES) * BLOCK_BYTES


def allocate_aligned(byte_count: int) -> memoryview:
    """Return uninitialized memory whose address is a multiple of BLOCK_BYTES."""
    array = np.empty(byte_count + BLOCK_BYTES, np.uint8)
    start = -array.__array_interface__["data"][0] % BLOCK_BYTES
    return array.data[start : start + byte_count]


def copy_to_blocks(parts: Sequence[ByteBuffer]) -> memoryview:
    """Return the concatenated parts in aligned memory, padded with zeros to whole blocks."""
    blocks, position = allocate_aligned(round_up_to_block(sum(map(len, parts)))), 0
    for part in parts:
        blocks[position : position + len(part)] = part
        position += len(part)
    blocks[position:] = bytes(len(blocks) - position)
    return blocks


def split_into_chunks(parts: Sequence[memoryview]) -> Iterator[list[memoryview]]:
    """Yield views of CHUNK_BYTES in total at a time; the last chunk has the remainder."""
    chunk: list[memoryview] = []
    free_bytes = CHUNK_BYTES
    for part in parts:
        while len(part) > free_bytes:
            yield [*chunk, part[:free_bytes]]
            chunk, part, free_bytes = [], part[free_bytes:], CHUNK_BYTES
        chunk.append(part)
        free_bytes -= len(part)
    yield chunk
