# One damaged etcd file delayed a cold start by 100 s

Found by the etcd fuzzer before release 0.2.0, in 4 of 127 runs.

## Symptom

Service resumed after 77 to 101 s instead of 5 s. A wrapper that makes etcd hang on one member's data, and on copies of it, reproduced that: 92 s.

## Cause

The first attempt started the hung member, and timed out after 30 s. The second verified all three. Two had passed within seconds, but the coordinator waited for the third's timeout, which had doubled to 60 s.

## Options not taken

A separate timeout for the verification would still cost 60 s in total. A shorter one would fail healthy members on slow disks. Skipping the member whose start timed out would also skip its healthy partner, which timed out with it.

## Fix

Once two members are verified, the third gets as long again, plus 3 s. It then counts as never examined, not as failed, because the plan may trust a member whose verification was impossible. If that attempt fails, later ones wait for all three.

That still waited if the second member had finished without passing, as one with an empty disk does. One verified member suffices for a plan, so the wait now ends then too, and the unfinished member is the last choice of partner. The exception is an invalid record in its WAL: its result could then prove a second loss. With timeouts of 8 s, that case's test took 16 s instead of 37, in one run each.

## Cost

The first timeout of 30 s remains, and the second does in that exception, or if no member passes. A healthy third member that is much slower and is needed costs two more attempts.

## Test

`test_hung_verification_is_awaited_only_if_it_may_be_needed` and `test_cold_start_replaces_a_hung_member` in `tests/log/etcd/test_unusable_members.py`. With the default timeouts, the latter recovers in 37 s.
