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

The C function returns one byte and has no error result, and the scale is already written by then. So it writes -128 (-32,768 in int16), which neither library ever produced, and a node refuses that as `non_finite` if the upload has `Fedpace-Nan-Marker`, which `fedpace_upload` sends. Stored payloads decode as before. Encoding NaN as 0 was rejected, since the rest of a diverged update would be applied.

## Attempts that an independent checker (a model) broke

- Nodes first refused the lowest integer from everybody, unless a setting allowed it. The released protocol permits any signed byte, so that stopped firmware with its own quantizer. The header replaced the setting.
- Half precision was first recognized by the result's dtype alone, so a network whose result was widened to float32 still uploaded the base's rounding error. It is now also recognized by its values: all of a tensor's fit the half dtype, which the schema names, or to which at least one unchanged value was rounded.

## Cost

The C client sends 23 more bytes with each integer request, and such an upload needs one more pass on the node; not measured. Rebuilt C firmware with its own quantizer must stay within ±127 and ±32,767, and one that uses the encoders with its own HTTP code must send the header. The finder's script does the latter without it, so it still reports the fault. A float32 result of a tensor that the schema declares as half precision, and whose values all happen to fit that dtype, is compared with the rounded base. The same rounding goes unrecognized in a float32 schema if every value of the tensor changed; it is then at most half of the smallest step.

## Test

`tests/client/test_upload_values.py`, `tests/server/test_minimum_integer.py`, `test_node_refuses_a_nan_from_the_int8_encoder` and `test_update_below_the_encoding_gives_float32`.
