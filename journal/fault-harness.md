# The fault harness

## Problem

The guarantees are about what clients observe while nodes fail. Unit tests share the code's assumptions, so the harness was written from the guarantees, the wire protocol and the CLI. The implementation was read to diagnose findings, and otherwise only for names of settings, encodings and failpoints.

## Design choices

| Question | Options | Choice |
|---|---|---|
| Partitions on one machine | `tc` filters and `iptables` need kernel modules that not every machine has. A proxy cannot sit between etcd members without changing their addresses | One network namespace per node, routed through the scenario's own. `ip rule ... blackhole` drops silently and in one direction |
| Power loss on one machine | SIGKILL keeps the page cache | A loop-mounted ext4 per node, `EXT4_IOC_SHUTDOWN` without a log flush, then a remount |
| Slow disk | cgroup limits would change the host | `fsfreeze` for 0.2 to 2 s, repeatedly. Separate machines had a real cap of 20 operations/s |
| Failpoints | An environment variable arms one at start, but a restarted node is rarely the publisher | A wrapper arms them live through a file, for SIGKILL or SIGSTOP. A pause exactly between checkpoint and commit is what the sequences need |
| Clock jumps | `libfaketime` is one more program, and does not reach Go | Patch Python's clock locally; set the real clock on separate machines |
| "Other inputs equal" in guarantee 9 | Random payloads differ in norm | Every value is plus or minus one magnitude, and a tenth of the sessions are new devices without a history |
| Is an update really in the model once? | `verify` runs the product's own code | Payloads are a function of a seed, so the check recomputes FedBuff's steps itself |

## Can it fail?

Each check fails on doctored histories (62 in all) and on an empty one. Writing those found one lenient check: the truth of `too_stale` used the next version's bound, and so accepted a refusal that came before the bound was lowered.

Three mutations of the product were also run:

| Mutation | Result |
|---|---|
| No read barrier in check-in and receipts | 1,325 violations of guarantee 10, 264 of 12 and 21 of 3 in 120 s |
| No fsync, buffered writes | Detected at the first power loss: lost data, and 3,003 updates past the deadline |
| No fsync, `O_DIRECT` writes | **Not detected.** The data is already on the block device, and the ledger's own fsync probably commits the ext4 journal for both. Only a device with a volatile cache would show it |

## Bugs found in the product

No run lost, duplicated or changed an acknowledged update. The findings were about liveness, memory and diagnostics.

| Finding | Cause | Fix |
|---|---|---|
| At 400 uploads/s over TLS, a node answered neither devices nor peers for 30 to 60 s after a pause or partition, and sometimes without one. Acknowledgements at healthy nodes stalled for up to 18 s | Handshakes were served oldest first, at 3.3 ms each. Clients timed out and reconnected, so the node did only handshakes for clients that had left (1,356 to 2,136 sockets in `CLOSE_WAIT`), and peers waited in the same queue | `83cb843`: newest first, closed connections skipped, a bound per listener. The worst stall of the small model fell from 15 s to 1.1 s |
| Resident memory grew from 110 MB to 360-420 MB over 62,000 versions | It rose at each seal and never fell: a seal of 8 MiB of tiny versions makes many objects, and the allocator kept their pages | `e18ecf5`: seal every 1,000 versions at most, and trim the heap |
| After an empty disk, a node with tens of thousands of 1 KB updates was not restored within 90 s on a busy machine, in 5 runs | One fetch and one fsync per extent, four at a time | `01e3cd7`: neighbouring extents are read and repaired together |
| `fedpace export` of 25,000 small updates took each node to 600 threads, 4,000 descriptors and 680 MB, and made another node take over publication | One unbounded read per extent, each on its own peer connection | `3d1c3d4`: bounded reads per source |
| An intact embedded node reported `data_lost` forever after its directory was copied | A hole counted as never written, but a sparse copy turns written zeros into holes | A hole is verified by its checksum |
| `under_replicated` flapped without a fault | Queued checks counted as missing copies, and a saturated disk queue dropped third copies | Count only verified absences; more concurrent fsyncs |
| A traceback on SIGTERM under load | A peer's write arrived after the executor had shut down | Refused as unavailable |
| A deposed publisher logged `policy state is lost` as an error | It read a state that a newer version had superseded | `3be36ad` |
| A history failed `verify` at version 1 under a commit made minutes later | The ledger logged the policy's name with empty options, and a default had changed | `c31c283`: every option is logged. A change of the policy's code still needs the stored-export test |
| `fedpace export` ended when its node was paused or cut off | One attempt's idle timeout of 30 s exceeded the deadline of 20 s, so no other node was tried | `c31c283` |
| "0 of 2 copies were stored" beside two that were, and uvloop tracebacks for reset connections | A stale count at the timeout; uvloop's own report | `e1f67d4` |
| The deployment guide used `rsync` and `fedpace` without installing them on every machine | Found by following it on three new machines | The guide now installs both |

## Still open

Restoring a node is slow for histories of small updates. After the fix above, a replaced node repaired about 540 extents/s under 300 uploads/s on a busy machine, and missed the harness's 90 s once, with 130,000 updates of history. After 100,000 versions, the walk at a plain restart also took over 90 s with nothing missing. No data is at risk from one fault, but the time until the next disk may be lost, and that of a rolling restart, grows with the history that is neither archived nor pruned. The limit of 90 s was left as it is.

## Faults of the harness itself

| Symptom | Cause | Change |
|---|---|---|
| Guarantee 8 failed by a factor of 1.0 to 2.6, in the versions inspected beside one update 2^19 times larger than the rest | The tolerance ignored that each term is rounded to 24 bits of the largest | That rounding is now in the tolerance, which grew by 12% for ordinary versions. The limit is documented |
| "Version not downloadable" after 327 steps | One device made 1,000 requests in 5 s, and got 429 | One device per version |
| Two nodes exited with "address in use" | Parallel installations chose the same free port | A network namespace per scenario |
| Throughput collapsed at the recorder | A timeout closed all its idle connections, and a client handshake cost 4 to 6 ms | Only a reset closes them. The first guess was that this explained the whole stall; with an idle recorder the server still stalled |
| The next fault waited 20 to 45 s | It waited for `missing_count` to be 0, which under load it rarely was | It waits for `is_repairing` |
| On contended cores, TLS scenarios acknowledged 20 to 30 times fewer updates | The recorder's own P-384 handshakes | It offers P-256, except in `failover` and on separate machines, which keep the costlier default that found the stall |
| `data_lost` was once absent right after `verify` had failed | The test read the status once, but a background job sets that code | It waits for the code |
| On contended cores, `failover` acknowledged 509 updates in a minute, with stalls of 15 s | Each of two recorder processes had up to 460 sessions to reconnect within a 1 s timeout, at 4 ms each | Six processes with the same total load, timeout and curve. It then passed on the same cores |
| The time limit ended `five_nodes` during its export | Receipts and the export took over 40% of the load's duration, and 30% plus 40 s was reserved | 80% plus 40 s. The whole suite has not been run since |
| One history of 186,000 updates on separate machines could not be checked | The next faults were started during its export | It is not counted |
