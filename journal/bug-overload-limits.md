# Starved cores, slow recovery and abandoned requests

Found by earlier runs of the fault harness. The first is open.

| Symptom | Latest evidence |
|---|---|
| The deadline and repair fail when other programs saturate the cores | `python -m tests.faults processes --busy-loops 16 --seconds 60`, on three cores of a shared machine, was killed at the harness's time limit after its export, so it has no verdict. Its logs have steps of 5 to 8.5 s, and quorum timeouts. A run on four cores reproduced it without any fault: 195 updates exceeded the deadline of 16 s (those listed took 20 s), and 47% of the upload attempts failed. Nothing was lost. The three nodes together had about half a core. No fix was tried |
| A damaged etcd file delays recovery | [Reproduced, and shortened from 92 to 37 s](bug-hung-etcd-delays-cold-start.md) |
| Abandoned requests fill the connection slots | [Fixed](bug-abandoned-requests.md) |

The first has no expected-failure test, since it depends on the speed of the machine and takes minutes.
