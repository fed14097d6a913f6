# A join between distant sites raced with the trims

Found by a developer (a model), in the third run of [`sites.sequence`](../site-sequence.md).

## Symptom

A returned voter had not been promoted 28 s after its join began. The next site's partition then stopped the service for 22 s. Two other joins of that run took 25 and 31 s.

## Cause

That run had no trace. In a traced join of 15.5 s, with 80 ms between sites and a trim about every 2 s, two checks were overtaken:

- The joining node read all of the leader's records, 127 per round trip, and started over at each trim. That took about 5 s. By calculation, a log of the default `seal_bytes` would exceed the stage's timeout of 30 s.
- It compared its hash with the voters' about 0.8 s later, and repeated the comparison if a trim came between.

## Fix

The leader's own node reads the records, and reports any damage. If it runs release 0.4.0 or does not answer, the joining node reads them as before. After a trim, the joining node hashes its data again at the same revision, and either hash may match.

The first five joins of the next run took 9 to 17 s until the promotion, on equally busy cores. What remains is about 100 sequential round trips.

## Cost

The leader's node reads its log once per join, as it does in its own periodic checks.

## Test

`tests/log/etcd/test_distant_join.py`.
