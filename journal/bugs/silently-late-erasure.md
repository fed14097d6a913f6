# Erasure was late without a problem in status

Found by an independent checker (a model), storage (outage), an independent tester (a model), storage (turning it on, repair), and the storage developer (a model) (suspension).

## Symptom

Expired data stayed after an outage with a pending update, after erasure was turned on, after every node was suspended, and in a repaired file.

## Cause

A seal expires with its last version. The first version after an outage came before the first seal, and without erasure a seal could span weeks. Status measured the delay from that last version, and in ledger time. A file with live weights was dated by its modification time, which a repair resets.

## Fix

- A publication waits for the seal of a version that is older than the interval between seals.
- Without erasure, a version is sealed within a day.
- The other payloads in a pending update's file or object no longer wait for it.
- A file also expires two intervals after its records were erased.
- Status measures the delay from the earliest time at which the oldest unerased data may have been written, and names the cause.

The pending update itself stays until its version expires: replay of that version needs it, so erasing it on time would erase the version early. An existing seal cannot be split either, since replay needs a snapshot to start from. The earlier expected failure demanded that, and was replaced by a test on a real node and one of the report.

## Cost

The first version after an outage waits for a seal, for at most 4 s. A small fleet writes a seal a day. Each search for expired seals reads their records, and the report can be a false alarm after a lag. None was measured.

## Test

`tests/extents/test_erasure_deadline.py`, the last test in `tests/server/test_erasure_on_nodes.py`, and the last in `tests/server/test_sealer.py`.
