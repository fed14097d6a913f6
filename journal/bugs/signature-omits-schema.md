# A proxy could swap a signed model's tensors

Found by an independent tester (a model), devices.

## Symptom

A Python client with `model_key` and without `schema` installed swapped tensors after a proxy had reordered the answer to `GET /schema`.

## Cause

The signature covers the flat bytes, and nothing authenticated the requested layout.

## Fix

The response has its own signature in a header, and a client with `model_key` requires it. It covers a JSON list instead of the schema digest, which omits `dtype` and in which a name with a line feed can imitate two tensors.

Adding the schema to the check-in's signature was rejected. Released firmware would no longer verify, and firmware that required the new form would stop after a downgrade of the coordinator. A layout that the device declares itself, as all C firmware does, is beyond a proxy's reach.

The protocol page also said that the signature and `minimum_inference_version` come only with `train`. The node has always sent them with `wait` too, so only the page changed.

## Cost

156 bytes per schema request. A new Python client with `model_key` needs `schema=` for nodes before 0.5.0.

## Test

`test_requested_schema_needs_its_signature` in `tests/client/test_features.py`
