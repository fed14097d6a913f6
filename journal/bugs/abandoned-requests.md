# Abandoned requests kept their connection slots

Found by a review of the backpressure (a model), before release 0.2.0.

## Symptom

A request waits up to 16 s for admission, and an upload up to 20 s for memory. If its client left meanwhile, the connection still counted towards the limit. With every slot held, the node accepted nothing, not even a health check.

## Cause

Nothing reads the socket of a waiting request, so nothing noticed its end.

## Fix

Both waits are declared with `hold_request`. A server at its connection limit polls the sockets of its held requests every 0.5 s, and refuses those that the peer has closed as `overloaded`.

Two other designs were rejected from reading. Cancelling the connection's task would interrupt handlers at any `await`, also inside a commit. Closing the socket under the task would leave it a descriptor number that another connection can get.

A client that closes with unsent bytes in its own buffer sends no FIN yet, and is still bounded only by the wait's timeout.

## Cost

Below the limit, one dictionary entry per waiting request. At the limit, a client that half-closes after its request gets 503 instead of waiting.

## Test

`tests/transport/test_abandoned_requests.py`. Both cases fail without the sweep. They replace an expected-failure test whose handler waited on an event for ever, which no handler does. They use the real router and memory budget, and also require that a client which stays is served.
