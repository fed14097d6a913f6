"""Starts a model from the tensors that it has in common with another."""

from fedpace.errors import InputError
from fedpace.model.schema import ModelSchema, Vector


def copy_matching_tensors(
    schema: ModelSchema, weights: Vector, source_schema: ModelSchema, source_weights: Vector
) -> tuple[Vector, list[str]]:
    """Return `weights` with the source's tensors of equal name and shape, and their names.

    Constants belong to the new model's definition, and are not replaced.
    """
    weights, copied_names = weights.copy(), []
    targets, sources = schema.split_vector(weights), source_schema.split_vector(source_weights)
    for tensor in schema.tensors:
        source = sources.get(tensor.name)
        if source is None or source.shape != tensor.shape or tensor.role == "constant":
            continue
        if tensor.role == "variance" and (source < 0).any():
            raise InputError(f"tensor {tensor.name!r} has role='variance' and a negative source")
        targets[tensor.name][...] = source
        copied_names.append(tensor.name)
    if not copied_names:
        raise InputError(
            "no tensor has the same name and shape in both models: the new one starts with "
            f"{[(item.name, item.shape) for item in schema.tensors[:3]]}, and the source with "
            f"{[(item.name, item.shape) for item in source_schema.tensors[:3]]}"
        )
    return weights, copied_names
