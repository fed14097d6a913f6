# The baseline

The baseline is commit `f9346870d91f6ed746fccc1744eb6351faa50d5e`: the first on which the whole job was checked end to end, before any profiling of the server. Later speed work is measured against it.

| Check on that commit, in a fresh clone | Result |
|---|---|
| `make test` | 647 passed, 1 skipped (it needs a file of real meter readings) |
| `make demo` | 5,317 acknowledged and applied; loss 0.536 to 0.066; 200 of 200 versions verified |
| `make demo-cluster`, publisher killed and restarted | 5,313 acknowledged = 5,304 applied + 9 pending; loss 0.536 to 0.069; 197 of 197 versions verified |
| `fedpace demo` from a wheel, and from a git URL | Both ran; loss 0.536 to 0.066 and 0.067 |

Its policy is FedBuff. First load figures, from a few commits earlier, were single runs on a busy 32-core machine with 120,000 device identities, 200 KB uploads and every receipt checked:

| Deployment | Cycles/s | CPU-ms per cycle | Acknowledgement p99 |
|---|---|---|---|
| Embedded, two cores, 256 in flight | 1,296 | 1.07 | 277 ms |
| Flower 1.42 beside it | 605 | | |
| Three nodes on one disk | 1,139 | 4.4 | 283 ms |

To measure it again, check out that commit and run `python -m benchmarks throughput`.
