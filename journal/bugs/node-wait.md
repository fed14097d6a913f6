# `node wait` called a cluster safe when it was not, or never returned

The first three cases were found by independent testers (models), history and storage. The others were leads from an independent checker (a model), which the storage developer (a model) reproduced in tests.

| Symptom | Cause | Fix |
|---|---|---|
| It succeeded while a healed node had none of its missed copies | A copy counted as missing only a second after its record was applied | Each node reports the position through which it has verified its copies. The command compares that with a position taken after it began |
| It succeeded while a voter's etcd was paused | It checked that the process ran | Each voter must apply a new Raft entry for the status |
| It succeeded while the only copy was in `retired/` | A lost extent does not count as missing | Lost data fails the command, unless it has `--allow-lost` |
| It succeeded after a file was deleted from a running node | A process never looked at a verified copy again, except in the scrubber | The command makes every node scan. The scan reads a verified range again if it has a hole or no file |
| It succeeded after a copy's bytes changed in place on a running node | The requested scan did not read a verified copy again | The command makes every node read all of its copies. A brief outage during the command does not repeat that |
| During a rolling upgrade, it succeeded although an upgraded node had lost its files (a second checker, a model) | The request for a scan went to any node, and release 0.2.0 ignores it | It goes to each node until an upgraded one answers. Choosing one from a status failed, since 0.2.0 drops the field that shows it |
| It scanned nothing if `connection.toml` listed only nodes of an earlier release (the storage developer, a model) | No listed node relays the request, or shows which members are upgraded | It also tries a listed proxy, which a checker (a model) asked for, and then fails and names the unlisted members. Later statuses come from the upgraded node too, since an old one drops `is_voting` |
| It did not return while a node kept repairing new uploads | It required `missing_count=0`, which includes later records | The requested scan covers the position, so later repairs do not matter |
| With four nodes, `--allow-lost` did not return | Lost sealed records counted as a pending repair on a node that does not hold them. So did every loss beyond the first 10,000 | Both count as lost |

Counting the losses beyond 10,000 was not enough. In a tester's case of 13,600 lost extents on three nodes, the command still timed out: each node's requests queued repairs on its peers, whose failures requested further scans. A failed read now queues no repair in a file with a known loss, and a retry of lost extents does not count as repairing.

The test with four nodes also exposed a loop. A scan omitted the verified seal whose records the previous scan could not read, took that for their return, and read the whole disk again. Such records are now tried in every scan.

## Cost

Each `node wait` makes every node read all of its data, which takes hours on a large disk; not measured. For that reason the first fix only checked for holes. But a copy that the scrubber had not reached could then be the last one after the next loss.

A node that has just started reads its data twice. A request for a scan needs an administrator token, so that a monitor cannot load the disks. `node remove` still only checks for holes, since it has a limit of 90 s and the removed disk is kept until `node wait` succeeds.

## Test

`tests/deployment/test_readiness.py`, the first test in `tests/compatibility/test_operator_commands.py`, and the last five tests and `test_sequence_is_verified_only_after_its_missed_copies_are_fetched` in `tests/extents/test_replica_scan.py`.

A balancing proxy in a mixed cluster was [a further case](node-wait-through-proxy.md).
