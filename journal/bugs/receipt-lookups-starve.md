# A short queue of sealed lookups starved its oldest requests

Found by the fault harness before release 0.2.0, whose check was then changed to ignore it. A review of those changes (a model) found it again.

## Symptom

After the load of the `embedded` scenario, 64 clients query receipts one after another. The node answered about 600 per second, yet 213 of 11,168 queries got no answer within 3 s. Guarantee 12 allows 1%.

## Cause

The eight slots for lookups served the newest waiter first. Each answered client sent its next query at once, which passed the other 56.

## Fix

Waiters of the last 0.75 s start in the order of their arrival. Older ones follow, newest first, so a queue that is longer than the clients' timeout still serves clients that are present.

## Cost

Under lasting overload, a lookup that is served has waited up to 0.75 s instead of almost nothing.

## Test

`test_recent_waiters_start_in_order_before_delayed_ones` in `tests/runtime/test_slots.py`, and check 12 of every scenario, which counts timeouts after the load again.
