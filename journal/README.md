# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. [`bugs/`](bugs/) has the cause, fix and cost of single bugs. Paths and figures are those of the time of writing.

- [A census of the fleet](census.md)
- [A cold start from one good copy](etcd-single-copy.md)
- [A default policy for models that it was not tuned on](policy-generalization.md)
- [A rollback holds: the pin](pin.md)
- [A slow node gives up its roles](slow-nodes.md)
- [The cost of each further node](large-clusters.md)
- [Unseen problems at scale](unseen-problems.md)
- [Where fleet time goes](where-fleet-time-goes.md)
- [The time of a step with 5 million values](step-time.md)
- [Uploads between distant sites](sites.md)
- [Stalls of the gate, and the first minutes of an outage](gate-stalls.md)
- [Status while a node is silent](prompt-status.md)
- [A second model](second-model.md)
- [A threshold for each served version](thresholds.md)
- [Adding, removing, replacing and restarting nodes](membership-commands.md)
- [Admission from the first minute](admission.md)
- [The audit trail](audit.md)
- [Agreement between the real cluster and the virtual clock](fleet-agreement.md)
- [An absent node's copies are rebuilt](absent-nodes.md)
- [An embedded node that starts from an old copy](old-copy-detection.md)
- [Bit-exact replay on any machine](reproducible-arithmetic.md)
- [Channels that never lower a device's version](channels.md)
- [Columnar records, and pending updates](columnar-records.md)
- [Compact transfers](compact-transfers.md)
- [Conflicts between the documents of release 0.2.0](documentation-conflicts.md)
- [Continuing from the served weights](continuing-from-served-weights.md)
- [Copies count by failure domain](failure-domains.md)
- [Deleting data safely](retention.md)
- [Device credentials](credentials.md)
- [Fault runs before release 0.3.0](fault-runs-0.3.0.md)
- [Fault runs before release 0.4.0](fault-runs-0.4.0.md)
- [Fault runs before release 0.5.0](fault-runs-0.5.0.md)
- [Independent checks before release 0.5.0](promise-check-0.5.0.md)
- [Format versions](format-versions.md)
- [Forty million devices on one node](device-table.md)
- [Gaps of the fault suite](fault-suite-gaps.md)
- [Input that was silently misread](ambiguous-input.md)
- [Job control, a minimum of devices, and signed models](job-control.md)
- [Job deadlines](deadlines.md)
- [Labels for forty million devices](labels.md)
- [Latency at Woodmere's peak](peak-latency.md)
- [Ledger state, receipts and seals](ledger-state.md)
- [Ledger time and wall time](elapsed-and-wall-time.md)
- [Levers toward four times the speed of FedBuff](optimizer-levers.md)
- [Local Adam](local-adam.md)
- [Making ingest fast](ingest-performance.md)
- [Members that differ with valid checksums](etcd-divergence.md)
- [Memory that does not grow with the seals](seal-pages.md)
- [Monitoring: one history on every node, and alarms that mean something](monitoring.md)
- [More connections than a node can start](connection-overload.md)
- [One gate for the served model](serving-gate.md)
- [Serving on ordinary losses between trials](loss-review.md)
- [Which probes a trial needs](probe-samples.md)
- [Performance of release 0.2.0](performance-0.2.0.md)
- [Protecting any pretrained model](pretrained-models.md)
- [Protecting the served model when devices do not validate](policy-rate-protection.md)
- [Proxies, forks, clocks and key exchange](client-networks.md)
- [Publication on nodes that are short of CPU](publisher-takeover.md)
- [Publication on overloaded nodes](overload.md)
- [Release 0.4.0 on separate machines](separate-machines-0.4.0.md)
- [Replicated extents](extents.md)
- [Results of the fault runs](fault-results.md)
- [Retention by age](erasure.md)
- [Review of assumptions, defaults and failure sequences](assumptions-review.md)
- [Reviews of releases 0.2.0 and 0.4.0](release-review.md)
- [Review of the fault tests that were changed after they failed](weakened-fault-tests.md)
- [Signed log positions](signed-positions.md)
- [The open wrong answers of the default policy](open-wrong-answers-policy.md)
- [The open wrong answers of storage, clocks and clients](open-wrong-answers-storage.md)
- [Simulator speed](simulator-speed.md)
- [Snapshots outside the gate](etcd-snapshots.md)
- [Status reports the gate's evidence](status-evidence.md)
- [Steps in a large cluster](sum-tree.md)
- [Where the time goes at full size](where-time-goes.md)
- [The baseline](baseline.md)
- [The data cap, and cached downloads](data-cap.md)
- [A meter's bytes per month](meter-bytes.md)
- [The default policy: a rate that spares a pretrained model](policy-rate.md)
- [The default policy: from 3× to over 4×](policy-speedup.md)
- [The default policy: tuning, and each component's gain](policy-tuning.md)
- [The default policy: weights and delay compensation](policy-design.md)
- [The device clients](clients.md)
- [A meter in 128 KB](microcontroller-firmware.md)
- [The device protocol](device-protocol.md)
- [The etcd start gate](etcd-start-gate.md)
- [The fault harness](fault-harness.md)
- [The promises of release 0.4.0, against the checks of recorded histories](promise-check-0.4.0.md)
- [The HTTP server](http-server.md)
- [The ledger log](ledger-log.md)
- [The length of the manual](manual-length.md)
- [The policy's task suite and its baselines](policy-suite.md)
- [The process fleet](process-fleet.md)
- [The schema digest](schema-digest.md)
- [The simulator's design](simulator-design.md)
- [The size of etcd's database](etcd-size.md)
- [The time to restore a node](restoring-a-node.md)
- [The transport between nodes](peer-transport.md)
- [The two-loop policy](two-loop-policy.md)
- [The validation gate](validation-gate.md)
- [Throughput before release 0.4.0](throughput-0.4.0.md)
- [The ledger process, its batches, and the links between nodes](ledger-path.md)
- [Tuning the baselines](baseline-tuning.md)
- [Validation, deadlines and compact transfers in the clients](client-features.md)
- [Verifying in parallel](parallel-verification.md)
- [Voter membership](voter-membership.md)
- [What an import checks](import-checks.md)
- [Which values a compact download may round](rounding-trial.md)
- [Ways in which the served model got worse](open-wrong-answers-gate.md)
- [Worker processes](worker-processes.md)
- [The workers' CPU time per cycle](worker-cpu.md)
- [Where a cycle's CPU time goes](cycle-cpu.md)
- [How a command learns its outcome](command-outcomes.md)
- [Testing pairs of commands](command-pairs.md)
- [Containing defects in deterministic code](containing-defects.md)
- [When only some devices validate](few-validators.md)
- [The scenario `sites.sequence`](site-sequence.md)
- [Promises that release 0.4.0 had narrowed](restored-promises.md)
- [What the fixes of release 0.5.0 cost](cost-of-fixes-0.5.0.md)
- [A window of transfers on full links](transfer-window.md)
- [Measurements on capped links](capped-links.md)
- [Background transfers on full links](background-transfers.md)
- [The publisher's event loop on 24 machines](publisher-event-loop.md)
- [Lookups of sealed receipts](sealed-receipts.md)
- [Testing a candidate's failures](failure-shares.md)
- [The served model under outages and heavy tails, on new tasks](served-model-limits.md)
- [Withheld gains, on new tasks](withheld-model-limits.md)
- [Leads about the gate of 0.4.0](gate-leads.md)
