# The gate read versions that some nodes had discarded

**Found by:** an independent tester (a model), recorded histories, as a lead. It was confirmed in memory, not on a cluster.

**How it showed.** Under a small `max_staleness`, a late job on an old probe joined the trial in one state and not in another. Nodes could then decide a trial differently.

**Cause.** A node drops the entries below `minimum_base_version` when it applies a seal, or earlier if it starts from that seal's snapshot. Two rules of the gate read those entries.

**Fix.** From format 5 on, they count as absent on every node.

**Cost.** None: such a job's update is too stale anyway.

**Tests.** `tests/serving/test_discarded_versions.py`. The random histories now replay with those entries dropped after every record.
