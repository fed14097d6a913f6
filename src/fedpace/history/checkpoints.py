"""Writes and reads a version's checkpoint as extents."""

from fedpace.aggregation.checkpoint import Checkpoint, decode_policy
from fedpace.errors import CorruptionError
from fedpace.extents.store import ExtentStore
from fedpace.history.seal_index import ReadExtentFunction
from fedpace.ledger.records import Extent, StoredWeights
from fedpace.model.encoding import compute_digest, decode_vector, encode_vector
from fedpace.model.schema import ModelSchema, Vector


async def write_weights(store: ExtentStore, schema: ModelSchema, vector: Vector) -> StoredWeights:
    data = encode_vector(schema, vector)
    return StoredWeights(compute_digest(data), await store.append("model", [data]))


async def read_weights(read_extent: ReadExtentFunction, weights: StoredWeights) -> bytes:
    data = bytes(await read_extent(weights.extent))
    if compute_digest(data) != weights.digest:
        raise CorruptionError(
            f"the weights in {weights.extent.file_name} do not have digest={weights.digest.hex()}"
        )
    return data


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
