# A suspended voter made erasure late, or early

Found by an independent checker (a model), storage (late), and an independent tester (a model), storage (early).

## Symptom

A suspension stops a node's ledger clock. In an idle cluster, the versions from before it were then erased late by its length, with no problem in status. If the resumed voter became the publisher, 6 of 6 new payloads were erased after 9 s, at an age of 60 s.

## Cause

The voter logs its lag as starting at its last check of the clock, and the lag applied to the versions of every node. That came with the fix for a wrong clock.

The voter's clock followed uploads and versions, but not the erasure clock, and it noticed its lag only after up to 30 s.

## Fix

Each node notes, by its monotonic clock, when it applies a version. A node whose clock agrees logs the period in which every version appeared within 5 s of its time, and a lag then starts after that period. A suspension of the observer only makes versions seem newer, so it cannot cause early erasure.

A node's clock also follows the erasure clock, and a step of the wall clock causes a check within 0.25 s.

| Rejected without a trial | Why |
|---|---|
| Apply a lag only to its own node's versions | A publisher that crashes before it logs its lag is covered only by the others' lags |
| Use `CLOCK_BOOTTIME` | It exists only on Linux, and need not count a pause of a virtual machine |

## Cost

A read barrier with each check. If a version in the period took over 5 s, or every other voter has restarted since, erasure is still late by up to the lag; status now [reports that](silently-late-erasure.md).

## Test

The last three tests in `tests/extents/test_clock_jumps.py`.
