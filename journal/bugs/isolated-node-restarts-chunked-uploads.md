# A node without peers restarted chunked uploads for ever

Found by an independent tester (a model), clients.

## Symptom

Behind nginx, with one node's peer port blocked, an upload of 13 ranges got no receipt within 90 s.

## Cause

Every third range reached that node, which could not fetch the earlier bytes, and answered with its own lower offset. Clients continue from that offset.

## Fix

A node that lacks the bytes and reaches no other member answers 503. It could not acknowledge the upload anyway. That also covers released firmware.

## Cost

None. The device still retries each range that reaches that node.

## Test

`test_node_that_reaches_no_peer_does_not_lower_the_offset` in `tests/server/test_spool.py`
