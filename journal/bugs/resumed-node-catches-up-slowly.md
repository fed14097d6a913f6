# A resumed node acknowledged nothing for seconds

Found by an independent tester (a model) in [two recorded histories](../promise-check-0.4.0.md#on-the-frozen-source), at 3.2 and 3.3 s against a limit of 3.

## Cause

A trace of the node's requests after a pause showed it reading its backlog from etcd: at most 127 records per request, one request at a time. With 80 ms between sites each took about 0.3 s, which is only two to four times the rate of new records. The first guesses, the writer's probe interval and etcd's request timeout, came from the coincidence that both are 3 s.

## Fix

A node that is 128 records or more behind asks all voters for the records in their memory, in one call, as nodes without a watch already did. Voters keep up to 2 MiB as before, but 16,384 records instead of 2,048. Concurrent requests to etcd were the alternative; they need new connections, and outlast the delay after which a request is repeated.

With six nodes in three sites and 150 sessions/s, on a shared machine:

| Pause of a site | From the resumption to each node's first acknowledgement |
|---|---|
| Before, 15 s, one run | 6.8 and 8.2 s |
| After, 14 s, two pauses in one run | 1.5 to 2.3 s |

The machine was busier in the first run. At 60 sessions/s, the time before the fix was 2.1 and 3.0 s.

## A restarted node's 4.6 s (not reproduced)

In one run of [`sites.sequence`](../site-sequence.md#runs), at 150 sessions/s and a load average of 40 to 85, a restarted node acknowledged its first upload 4.6 s after its first check-in. To find the cause, the three sites lost power in turn, eight times in all, 80 ms apart and with a trace of the supervisors' requests. At 30 sessions/s on three cores, the 16 nodes took 0.6 to 2.0 s, of which the upload itself took at most 0.9 s, and no check failed. So there is no cause, fix or test yet. Pauses of 3.6 to 9.4 s that a tester (a model) saw after single faults on release 0.4.0 did not appear either: the longest was 1.6 s.

## Cost

A lagging node receives up to three copies of its backlog. A backlog above 2 MiB is still read from etcd.

## Test

`test_node_that_is_far_behind_reads_its_backlog_in_one_call` in `tests/log/etcd/test_recent_records.py`, and the scenario `sites.sequence`.
