# The example alerts missed a stalled second model, and did not page for `etcd_waiting`

**Found by:** a code review (a model). An independent tester (a model) confirmed the first with Prometheus.

**How it showed.** `FedpaceNoNewVersion` never fired while another model published. `etcd_waiting` failed `/health`, but raised only a ticket.

**Cause.** The rule took the minimum over every series. The rules had their own list of blocking problems.

**Fix.** `fedpace_version_age_seconds` has a `model` label, by which the rule groups. A test compares the two lists.

**Cost.** That metric starts a new series at the upgrade.

**Test.** `tests/server/test_operations.py`.
