# Clients silently uploaded wrong values

Found by independent testers (models), clients and leads. The last two rows came from testing every dtype against every encoding.

## Symptom

| Input | Upload |
|---|---|
| The Flower adapter with a float16 model | Included the base's rounding error, which cancelled earlier updates |
| A float16 delta of 5e-4 in int16 | Zeros |
| NaN in `fedpace_encode_int8` | +127 |
| A float16 `TrainingResult` | Included the base's rounding error |
| A delta of 1e-8 in float16, in Python or C | Zeros |

## Cause

The delta was computed against weights that training never had. The scale was computed in the delta's own dtype. The C encoder clamped NaN like a large value. Only overflow caused a fallback to float32.

## Fix

`fit` receives float32, a half-precision result is compared with the rounded base, and a delta becomes float32 before it is encoded. An update that underflows as a whole is sent as float32, or raises `InputError` if the caller chose the encoding. PyTorch's bfloat16, which raised a bare `TypeError`, counts as half precision. Any other tensor without a NumPy form raises `InputError`.

The C function returns one byte and has no error result, and the scale is already written by then. So it writes -128 (-32,768 in int16), which neither library ever produced, and a node refuses that as `non_finite`. Stored payloads decode as before. Encoding NaN as 0 was rejected, since the rest of a diverged update would be applied.

## Still open

An independent checker (a model) showed that a half-precision network whose result is widened to float32 still uploads the base's rounding error. Its dtype does not distinguish it from float32 training. No fix was tried; testing whether every value fits the schema's dtype might work. `test_half_precision_network_that_returns_float32_has_no_delta` is expected to fail.

## Cost

This narrows the protocol. Third-party firmware whose quantizer uses the lowest integer is refused, unless `limits.allow_minimum_integer` is set. Each integer upload needs one more pass; not measured.

## Test

`tests/client/test_upload_values.py`, `tests/server/test_minimum_integer.py`, `test_node_refuses_a_nan_from_the_int8_encoder` and `test_update_below_the_encoding_gives_float32`.
