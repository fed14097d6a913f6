# etcd blocked on its output while its node was paused

**Found by:** a developer (a model), from one failure of `test_damage_in_two_members_is_repaired_from_third` in a run of the whole suite.

**How it showed.** The test pauses two nodes but not their etcd processes. Those then committed nothing for 120 s. On four contended cores, two of six runs hung.

**Cause.** A node reads etcd's output from a pipe of 64 KiB. While the node was paused, etcd's warnings filled it, and etcd blocked. Each hung run had two full pipes, and passing runs left up to 54 kB in one. With a pipe of 16 KiB, three of three runs hung in the same way.

**Fix.** On Linux, the pipe has 1 MiB. The test is unchanged, and passed 18 of 18 runs under the same contention. None of those needed more than 64 KiB, so they show less than the smaller pipe does.

**Cost.** Up to 1 MiB of kernel memory per voter. A node that stays paused for long still blocks its etcd, which counts as that node's failure.

**Test.** `tests/log/etcd/test_output_pipe.py`.
