# Full links collapsed the cluster, and one slow link set its rate

**Found by** a run on separate machines, and reproduced on capped links by an independent researcher (a model).

**Symptom.** At five times the links' capacity, acknowledgements fell to 3 to 20% of it, and versions were up to nine intervals apart. With one half-speed link among five, the cluster carried 52% of its limit, and an upload's p99 was 20 s. An embedded node fell to 15%.

**Cause.** Nothing limited the devices' concurrent transfers, so they starved the copies and etcd. Every node also admitted an equal share of the jobs.

**Fix, failed attempts and cost.** See [the window of transfers](../transfer-window.md).

**Tests.** `tests/server/test_link_capacity.py`, `tests/server/test_full_link_requests.py`, `tests/transport/test_transfer_window.py` and `tests/transport/test_link_signal.py`.
