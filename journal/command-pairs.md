# Testing pairs of commands

Most bugs of the gate and of releases lay where two features meet, and each feature's own tests passed.

`tests/rollout/test_command_pairs.py` runs 13 commands in pairs on a fleet of 24 devices in memory: during a validation, during probes, during a validated release, and during a release without a gate. Its oracle knows the true loss and reads only the settings. No device may get a model that is over 5% worse unless an operator chose it or no gate is in force, and afterwards a far better model must reach everyone.

| Option | Result |
|---|---|
| Both orders in all four states, each with a full replay | 676 cases, 186 s on three cores. It runs with `FEDPACE_ALL_PAIRS=1` |
| **One order, in one kind of trial and one kind of release** | 182 cases, 30 s on three cores. Chosen for CI |

Without [approvals](bugs/release-bypasses-new-gate.md), 16 of the 182 cases fail. With the fixes that were written beside it, the full set found nothing further. Its devices all have the same data, so it cannot show harm to a group, and it has no thresholds.
