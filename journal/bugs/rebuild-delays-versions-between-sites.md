# A rebuild between sites delays versions and the vote

**Found by** an independent tester (a model), core. With five sites on uplinks of 20 Mbit/s, one site's loss delayed versions by up to 47 s, and no spare voted within 120 s.

**Cause.** Repair had a fixed rate, and a join was restarted after 45 s. Sum calls also timed out while their totals arrived, and their hedges multiplied. etcd's leader queued dozens of copies of its first message to the learner.

**Fix, failed attempts and cost.** See [background transfers](../background-transfers.md).

**Tests.** `tests/transport/test_background_window.py`, `tests/extents/test_background_transfers.py`, `tests/server/test_background_response.py`, `tests/log/etcd/test_slow_join.py`, `test_join_that_a_slow_link_prolongs_is_not_restarted` and `test_holders_on_full_links_get_no_further_call_while_one_is_late`. They use simulated links. None runs nodes on a capped one, which needs root.
