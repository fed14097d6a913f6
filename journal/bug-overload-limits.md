# Starved cores, slow recovery and abandoned requests

Found by earlier runs of the fault harness. The first two are open.

| Symptom | Latest evidence |
|---|---|
| The deadline and repair fail when other programs saturate the cores | `python -m tests.faults processes --busy-loops 16 --seconds 60`, on three cores of a shared machine, was killed at the harness's time limit after its export, so it has no verdict. Its logs have steps of 5 to 8.5 s, and quorum timeouts |
| A damaged etcd file delays recovery | In `unusable_voters.applied_index`, seed 1, acknowledgements resumed after 10 s, and full recovery took 39 s. The earlier 77 to 101 s did not recur in that run, nor in 20 fuzzer seeds (at most 23 s each) |
| Abandoned requests fill the connection slots | [Fixed](bug-abandoned-requests.md) |

The first two have no expected-failure test, since they depend on timing and take minutes.
