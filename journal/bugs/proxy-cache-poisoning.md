# A check-in replaced the weights in nginx's cache

Found by an independent tester (a model), clients.

## Symptom

After a check-in for the device `../weights/V/DIGEST`, every device got that check-in's JSON instead of the weights.

## Cause

nginx selects the location and the cache key by the decoded, normalized path, but forwards the path as sent. The same path selected the model's upstream, and could name the internal authorization location.

## Fix

The cache is used only if both paths are equal. The upstream follows the path as sent, and a device's request that decodes to the internal location is forwarded. HEAD, `If-Match` and unusual or unsatisfiable ranges also go to a node, since nginx answered them differently from the protocol.

nginx itself answers 400 if an identifier's `../` segments climb above the root, which takes five. It does so while it parses the request line, before any configuration applies. That affects only that device.

## Cost

Those requests, and downloads with a query string, are not cached.

## Test

`test_device_identifier_stays_text` and `test_cached_weights_get_the_answer_of_a_node` in `tests/deployment/test_nginx.py`
