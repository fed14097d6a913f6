# A network of the other half dtype uploaded its rounding error

Found by an independent tester (a model), clients.

## Symptom

A bfloat16 Flower network that trained nothing moved the weights of a float16 model file. With a float32 file, a bias whose values had all changed included its rounding error.

## Cause

The client inferred each tensor's dtype alone, and tried only the schema's if that was a half dtype.

## Fix

It first infers the network's dtype: the one that most values fit, and to which some value was rounded. A tensor that fits it starts from that rounding of the base. A tensor of at least eight values can also show its dtype alone, as a frozen layer in mixed precision does. A network in which every value has changed still shows no such evidence.

## Cost

Two more passes over the trained values on a device. It was not measured.

## Test

`test_network_shows_the_dtype_of_a_tensor_whose_values_all_changed` in `tests/client/test_upload_values.py`
