# The promises of release 0.4.0, against the checks of recorded histories

By a tester (a model) who wrote none of the product. The sources are the brief and the manual. The numbers are those of the [guarantees](../docs/reference/guarantees.md), and the runs are in [their own entry](fault-runs-0.4.0.md).

## Covered before

The brief's five promises and their failures at scale (1 to 17), resumed uploads, retention, credentials, imports, the hook, validation, scheduling, pins, and the repair of nodes, voters and sites (18 to 37).

## Gaps that were closed

Each check has falsified histories in `tests/faults/test_checks.py`. The scenarios `administration.*` run them while five administrators act at once, each command with its own token.

| Promise | Check | Method |
|---|---|---|
| Shares and labels select exactly their devices. A device stays in a release, and none gets a lower version. Aborts, pins and rollbacks reach all. The publisher releases only accepted versions, stage by stage, and never while pinned | 38, rewritten | Check-ins must be linearizable against a model of the manual's rules. The earlier check let any labelled device have the canary, and none need it |
| Jobs have the configuration in force. An excluded device waits, does not validate, and its updates are rejected | 39, 12 | The same model |
| A version has `minimum_device_count` devices, and a rejection lacked them until its deadline | 40, 12 | The same model |
| Each confirmed change is listed once with its actor, also after pruning | 41 | Commands, records and `fedpace audit` are matched by token |
| Served weights and thresholds are signed, with one key | 42 | Verified from the protocol's text |
| Accepted weights have their own threshold, at the configured rate | 43 | Each digest has its own range of scores |
| A report is summed at most once | 44 | Each report adds to its own digit of the counters |
| Without validators, only what probes accepted is served | 45 | In every scenario without validators and operator |

## Defects found

| Defect | Result |
|---|---|
| A label change did not void a running step. Its version applied updates of newly excluded devices, and rejected others as `forbidden`: 620 false rejections among 54,000 updates | Fixed |
| After a lost response, a label change or a revocation was listed twice. A command that repeated its first request showed it; no crash in the runs hit that moment | Fixed |
| `revoke` replaced a personal `admin.token` by the default one if the directory had `root.key` | Fixed |
| A voter that had been paused for a minute was removed, so a crash of the leader after its return stopped the service | Fixed for 300 s of silence without a spare node |
| Lost validation requests hold a trial | See [the runs](fault-runs-0.4.0.md#lost-validation-requests) |

Check 44 was wrong three times at first. A rejected candidate's sums can have fewer reports than its decision, so 44's lower bound applies only to acceptances. And several trials can have the same weights, so reports are numbered by digest, and a second acceptance may restart the sums.

## Still without a check of a recorded history

| Promise | Other evidence |
|---|---|
| The model improves, and does not get worse after bursts, outages or faulty firmware. The recorder's updates are noise | Simulations in `tests/policy` and `tests/serving`, and the benchmarks |
| Acceptances on reported losses, which the recorder does not send | `tests/serving` |
| A stage's duration, an abort for failures or losses being due, `minimum_inference_version`, and selectors that combine a share with labels | `tests/rollout` |
| Bounds on metrics, sums by label, and a threshold's refresh | `tests/detection` |
| Audit entries of pauses, members, key rotations and history reads, and across an import | In part, `tests/server/test_audit.py` |
| Counts of job failures and refusals, and the rest of the status | They are documented as approximate |
| The C client, and the clients' own verification of signatures | `tests/client` |
| Rolling upgrades | `tests/compatibility` |

The checks take the first three nodes for the voters when they decide whether a quorum was lost. With more nodes and after a replacement, they can therefore excuse a stall wrongly, or report one wrongly.

## After the last changes, on separate machines

By a tester (a model) who wrote none of the product. No guarantee was added since `0998d574`. The changes below could break existing ones, or promise something in the manual.

| Change | Promises at risk | Evidence |
|---|---|---|
| Nodes without a vote read records from the voters' memory | 1 to 4, 6, 10, 19, 38 | The histories, in which three of six nodes have no vote |
| A check-in no longer waits for the census's job record | 10, 28, 29 | The histories |
| Elections, and the removal of a member | 16, 33, 37 | The histories |
| Routine commands wait up to 8 s for a late version | 5, 16, 18, 41 | The history with administrators |
| A step asks only the faster holders, and rounds updates in the cache | 1, 7 | Replays of the [benchmarks](where-time-goes.md); six nodes are too few for the first |
| A large fleet's seal holds only changed rows | 3, 7, 22 | Four nodes with 8 million devices: after two such seals, the killed publisher restarted, the counts agreed, and the last 23 versions replayed. No late retry was sent |
| A returned site gets its vote back in about a minute | The manual | Timed in the histories |
| New rules of the gate | M3, 45 | Not checked here: the recorder's updates are noise |

Six nodes of four cores ran in the domains a, b, c, a, b, c, 80 ms apart. `tests.faults.external` recorded 150 sessions/s for ten minutes from a seventh machine, which also replayed the export. Each history had ten faults:

- power losses of each site, for 12, 12 and 45 s;
- three partitions of a site for 20 s, two of them one-way;
- a pause of a site for 15 s;
- two power losses of all nodes;
- the destruction of the publisher's machine, a voter.

### Before the freeze

**No acknowledged update was lost, and no answer was wrong.** Guarantees of availability failed.

| Commit, commands | Acknowledged | Finding | Result |
|---|---|---|---|
| `35929755`, administrators | 73,975 | **5, 16:** no version for 22.6 s after the voter's loss, and no applied update for 19 s during a site's. Steps took 2 to 2.5 s, and commands voided each one. The first guess blamed label changes; settings, channels and voters void a step | Routine commands now wait for a late version |
| | | **16, 26, 33:** site a was paused 38 s after site c's return, while it still had two votes. Service stopped for 16 s | The manual now states that limit. **The later histories pause site a before site c's long loss,** and wait for the vote |
| | | **33, 37:** one node acknowledged nothing for 3.8 s after the voter's loss | Not explained. A fix of split votes followed |
| | | 16: the destroyed node did not serve again | A mistake in the fault list. In later histories it returns with an empty disk |
| `18098912`, operator | 61,747 | 33, 37: 80 reports of gaps over 3 s | All but one lie in the operator's own pauses of uploads, which these two checks do not excuse. No scenario combines them, and the checks are unchanged |
| | | 33: a node that resumed after its pause answered check-ins at once, and its first upload 3.2 s later | Open |

### On the frozen source

`5eef5a3d` ran once, with administrators and the second history's faults. The two later changes of `fc83f76f`, in erasure and in the gate without losses, were not run on separate machines.

**No acknowledged update was lost, and no answer was wrong. Guarantees 12 and 33 failed.** Guarantees 1 to 11, 13 to 16, 18 to 20, 26, 28 to 30 and 37 to 44 held for 78,549 acknowledged updates, and 437 versions replayed. No log had a traceback, a secret or a report of corruption.

| Fault | Longest time without any acknowledgement | Without a version |
|---|---|---|
| Power loss of each site | 1.6 s | 5.2 s |
| Partitions | 1.6 s | 4.2 s |
| Pause of a site | 0.9 s | 3.9 s |
| The publisher, a voter, destroyed; three voters again after 51 s | 2.3 s | 9.2 s |
| Power loss of all nodes | 13.6 s | 13.7 s |

Site c had its vote back 63 s after its return.

- **33:** as before, a node that resumed after its pause answered a check-in, and then acknowledged no upload for 3.3 s. The limit is 3 s.
- **12:** after the load, 3,101 of 91,163 queries of final receipts and 47 of 1,653 late retries exceeded the timeout of 3 s, where 1% may. All but seven were on two nodes, throughout the 170 s. Every one was answered on a retry. The recorder sends 192 at once. A later probe got only 54 to 170 sealed receipts per second from each node, while those two machines had 46 and 59% steal time. The lookup's code has not changed since `0998d574`, and where its time goes was not found.

Not covered: clock jumps; full, slow, old or corrupt disks; two domains; the upgrade; and guarantees 17, 21 to 25, 27, 31, 32, 34 to 36 and 45.

### On the final source

Do the promises hold on the release's final source, `0120b1d6`, on separate machines? A second tester (a model) repeats the third history once, on six nodes and a recorder.
