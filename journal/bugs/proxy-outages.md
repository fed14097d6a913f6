# Behind nginx, one fault affected every device

Found by independent testers (models), clients and leads.

## Symptom

A rolling restart was a 5 s outage. A hung archive failed 18% of check-ins. One full disk stalled the C client's chunked upload for over 90 s.

## Cause

nginx excluded a node for 10 s after one failure, and answered 502 once all three were excluded. A download from a hung archive outlasted nginx's timeout, and so counted as a failure of each node in turn. `disk_full` asked for a pause of 10 to 60 s, at every third chunk.

## Fix

The exclusion lasts 1 s, and every node is also a backup that is never excluded. A node refuses a download or receipt lookup after 15 s, and lets the read finish for the retry. `disk_full` asks for 0.2 to 2 s.

`max_fails=0` alone would send a third of all requests to a frozen node. `proxy_next_upstream http_503` cannot repeat an unbuffered upload, and would triple the load under overload.

## Cost

If every disk is full, devices retry sooner, limited by their own backoff. A frozen node holds up to one request per second instead of one per ten.

## Test

`test_failures_on_every_node_exclude_none_for_the_next_request` in `tests/deployment/test_nginx.py`, and `tests/server/test_read_deadline.py`
