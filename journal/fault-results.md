# Results of the fault runs

Every run is listed, failed ones included. [fault-harness.md](fault-harness.md) has the design.

## Release 0.1.0

The runs are from commit `77fba56`, on virtual machines. Those marked † are from `92b29dc` or `e803e0e`, before the present recovery of etcd. They precede three fixes: a rollback's copy of its weights, `pause` during a partition, and the cold start beside a hung member. No run lost or changed an acknowledged update.

| Runs | Faults | Acknowledged updates | Violations |
|---|---|---|---|
| Two clusters of three separate machines | 50 | 201,032 | 0 |
| `make fault-test`: the 20 default scenarios | 334 | 412,869 | 0 |
| The same with another seed | 354 | 399,672 | **3,501:** a [rollback during an archive outage](fault-harness.md#a-rollback-that-depended-on-the-archive) stopped publication for 90 s. This is fixed |
| `start_gate --seconds 240` and `unusable_voters`, which reached the failpoints that the default scenarios did not | 87 | 178,313 | 0 |
| `full_disk_cold_start` | 12 | 63,585 | 0 |
| `old_disk_hard_case`, 20 times | 60 | 47,211 | 0 |
| `overload` | 2 | 37,875 | 0 |
| `overload`, on cores that 20 other processes also used† | 1 | 18,093 | **1:** the killed node was still repairing after 90 s |
| `slow_disks` and `lost_disks`, with 4 busy loops per core | 15 | 81,696 | 0 |
| Those two, `membership` and `pruning`, with 8 per core† | 22 | 54,079 | 0 |
| `slow_disks` with 16 per core† | 2 | 3,788 | **41:** updates waited up to 21 s against 16 s, and a node did not answer status requests |
| `long_history`, 100,691 versions, on tmpfs; on `9330108` | 4 | 177,279 | 0 |

Each cluster of separate machines had TLS, an S3 archive (moto), and an operator who rolled back, paused, changed the bound, revoked tokens, and rotated and retired keys throughout. One had the default settings, and one an evaluation hook. The faults were power loss of one and of all machines; symmetric and one-way partitions; packet loss; each disk capped at 20 operations/s; a full, a corrupt, an empty and an old disk; a clock jump; an archive outage; kills; pauses; a voter that lagged until it needed a snapshot; and a destroyed and replaced machine.

| Target | Measured |
|---|---|
| Acknowledgements resume within 2 s after one node is killed, paused or cut off at 400 uploads/s | At most 1.0 s in the 18 faults of two `failover` runs |
| Publication resumes within one interval (1 s) plus 5 s | At most 2.9 s in the same runs |
| Publication continues beside one slow or hung disk | A gap of at most 2.5 s in `slow_disks`† |
| An update is resolved within the deadline, 16 s in these scenarios | At most 8.7 s beside up to 8 busy loops per core, and 11.5 s in `overload`† |
| Memory grows under 10%, and etcd's database stays bounded | At most 5.5% in `memory`, and 1.2% in `long_history`, to 121 MB per node. etcd's file stayed at 1.7 to 1.8 MB |
| A restart takes under 10 s | After 100,691 versions, at most 2.2 s until one restarted node served, and 3.6 s for all three |
| Replay is bit-exact elsewhere | Every run's export, with Nehalem BLAS kernels, three threads and no AVX in NumPy |

The journal has the designs that missed the deadline, on [starved](publisher-takeover.md) and on [overloaded](overload.md) nodes.
