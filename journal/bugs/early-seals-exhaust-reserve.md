# With a large model, early seals used up the disk reserve

**Found by:** an independent tester (a model).

**How it showed.** An embedded node had 11 million parameters, a policy state of 733 MiB, and a disk of 4 GiB. Two early seals left no room for the next version. Acknowledged updates stayed pending, also with pruning.

**Cause.** Each seal copies the policy state. Neither the reserve of 1 GiB nor the rule for early seals considered its size.

**Fix.** The reserve is at least three times the current version's weights and policy state. An early seal needs as many bytes of payloads as it copies, unless an archive is set and no update is pending.

On the same disk, every update was then published, but uploads stayed refused after pruning was turned on: that disk cannot hold the reserve and the seals. On 10 GiB, every update was published and pruning let uploads resume.

**Cost.** A model whose weights and state exceed a third of `storage.reserved_disk_bytes` needs more free space: here 2.4 GiB. The reserve grows only with the first version that has a policy state.

**Tests.** `test_reserve_has_room_for_a_seal_and_the_next_version` in `tests/extents/test_space.py`, and `test_early_seal_needs_more_payloads_than_its_policy_state` in `tests/server/test_sealer.py`.
