"""Writes and reads a version's checkpoint as extents."""

import asyncio
from contextlib import suppress
from dataclasses import replace

from fedpace.aggregation.checkpoint import Checkpoint, decode_policy
from fedpace.aggregation.selection import Selection
from fedpace.errors import CorruptionError
from fedpace.extents.retried_appends import ExtentAppender
from fedpace.history.seal_index import ReadExtentFunction
from fedpace.ledger.records import CompactForm, Extent, StoredWeights
from fedpace.model.compact import round_weights
from fedpace.model.encoding import compute_digest, decode_vector, encode_vector
from fedpace.model.schema import ModelSchema, Vector


async def write_weights(
    store: ExtentAppender, schema: ModelSchema, vector: Vector, rounding_tolerance: float = 0.0
) -> StoredWeights:
    data = encode_vector(schema, vector)
    extent, compact = await asyncio.gather(
        store.append("model", [data]),
        asyncio.to_thread(_describe_compact_form, schema, vector, rounding_tolerance),
    )
    return StoredWeights(compute_digest(data), extent, compact)


def _describe_compact_form(
    schema: ModelSchema, vector: Vector, tolerance: float
) -> CompactForm | None:
    if (rounded := round_weights(schema, vector, tolerance)) is None:
        return None
    return CompactForm(int(rounded.encoding), compute_digest(rounded.payload))


async def read_weights(read_extent: ReadExtentFunction, weights: StoredWeights) -> bytes:
    data = bytes(await read_extent(weights.extent))
    if compute_digest(data) != weights.digest:
        raise CorruptionError(
            f"the weights in {weights.extent.file_name} do not have digest={weights.digest.hex()}"
        )
    return data


def encode_compact_form(schema: ModelSchema, data: bytes, compact: CompactForm) -> bytes:
    """Return the bytes that `compact` describes, given the result of `read_weights`."""
    payload = encode_vector(schema, decode_vector(schema, data), compact.encoding)
    if compute_digest(payload) != compact.digest:
        raise CorruptionError(f"the compact weights do not have digest={compact.digest.hex()}")
    return payload


async def read_checkpoint(
    read_extent: ReadExtentFunction,
    schema: ModelSchema,
    training: StoredWeights,
    inference: StoredWeights,
    policy_state: Extent | None = None,
) -> Checkpoint:
    vectors = {
        weights: decode_vector(schema, await read_weights(read_extent, weights))
        for weights in {training, inference}
    }
    policy = None if policy_state is None else decode_policy(await read_extent(policy_state))
    return Checkpoint(vectors[training], vectors[inference], policy)


async def add_served_weights(
    read_extent: ReadExtentFunction, selection: Selection, parent: Checkpoint
) -> Checkpoint:
    """Return `parent` with the served weights and the candidate, where the step needs them."""
    known = parent.trial_weights | {selection.parent.inference.digest: parent.inference}
    for item in selection.list_trial_weights():
        # Without either, the step ends the trial, and training continues.
        with suppress(CorruptionError):
            if item.digest not in known:
                data = await read_weights(read_extent, item)
                known[item.digest] = decode_vector(selection.schema, data)
    parent = replace(parent, trial_weights=known)
    if selection.served is None or selection.served.digest == selection.parent.inference.digest:
        return parent
    try:
        data = await read_weights(read_extent, selection.served)
    except CorruptionError as error:
        raise CorruptionError(f"the served weights are lost: {error}") from error
    return replace(parent, served=decode_vector(selection.schema, data))
