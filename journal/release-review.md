# Reviews of releases 0.2.0 and 0.4.0

The [last section](#first-use-of-040) is about 0.4.0. The review of 0.2.0 checked the changed fault checks, upgraded installations of 0.1.0, and read the new code and every warning in the manual. [assumptions-review.md](assumptions-review.md) is the same review of 0.1.0.

## Defects

| Sequence | Effect | Fix |
|---|---|---|
| A rollback, after which a fifth of the updates are 20 times too large, and no device validates | The divergence guard was armed again, and held *version 0*. On a quadratic, the served loss went from 0.00006 to 0.44 at the second version after the rollback, and was still there 200 versions later | The policy holds the restored weights. An accepted trial also disarms the guard |
| An upgraded fleet, without deadlines or validation, whose slow devices hold their own data | Each wave of slow updates counted as drift and restarted the rate. The served loss of the demo's autoencoder rose from 0.0039 to 0.0129 and fell again, repeatedly | Drift needs a schedule age of 1,000 versions and a larger ratio; see [below](#the-new-policy-with-old-firmware) |
| A rollback, with devices that announce `compact` | `inference_interval_seconds` kept them on the withdrawn model for up to a day | The interval is at most the time since the last rollback |
| An interrupted upload, and no later one on that node | The spool expired entries only when it recorded another. A revoked device's update could outlive `erase_after_days` | A timer |
| Nodes with Python 3.11 and 3.12 | The erasure clock added floats with `sum`, whose rounding changed in 3.12, inside the state machine. From reading: it needs three outages and an age within one rounding error of the limit | `math.fsum` |

The first two were outside the tests for the same reason: each needs a fleet without the new features. That is every fleet on the day of its upgrade.

For the third, a flag in the check-in would have needed new logic in both clients and in the firmware. The time since the rollback needs none: exactly the devices whose last download preceded the rollback are due. The data cap's own interval still applies.

## The fault checks

Every change since 0.1.0 to `tests/faults/checks/`, to a scenario's limits, and to `test_old_disks.py` was compared with the original. None is weaker, and each check has falsified histories that fail it. These changes could look like relaxations:

| Change | Why it is none |
|---|---|
| Check 12 does not count unanswered requests after the load; changed after a failure | 0.1.0 bounded no failures. Refusals still count then, and checks 1, 2 and 15 need every final answer |
| Check 12 accepts 401 on a download | Only for a device whose revocation had begun |
| Check 24 bounds the hook's best loss from both sides | Only once a device validates. The bounds coincide in `evaluation`, which has no validator |
| Check 9 also groups by `work_fraction` | It is an input of the weight. The check now needs evidence for each policy |
| `erasure` closes files after 10 s; changed after a failure | The check's limit is unchanged. The manual's deadline includes the rest of a file, which was the one time that the scenario had not compressed |
| `test_old_disks.py` looks for `needs node1 (` | The reason gained a suffix. The parenthesis still excludes a second name |

`overload` is exempt from check 12's failure rate, and requires a minimum throughput instead.

## The upgrade

Release 0.1.0 created each installation, with TLS and an archive, and served 200 devices that used its own Python client in all three encodings. After 30 s and an export, each node was restarted with this release as [the manual](../docs/guides/upgrading.md) says, while the load continued.

| Installation | Restart | Receipts | Versions replayed |
|---|---|---|---|
| Embedded, default policy | SIGTERM | 11,423 | 347 |
| Three nodes, default policy | SIGTERM | 17,603 | 535 |
| Embedded, default policy with two options, and a hook | SIGKILL | 14,027 | 356 |
| Three nodes, the custom policy of 0.1.0's manual, and a hook | SIGKILL | 19,620 | 492 |

These are the runs on the frozen source.

In every run, each receipt equalled the one that the device had seen, no device was refused or saw a version decrease, and both the export from before and the installation afterwards replayed. The first version of the new policy served the loss of the last version of the old one.

| Also checked | Result |
|---|---|
| The way back: 0.1.0 imports the backup with the upgraded `admin/`, and an export that this release wrote at format 1 | Both work |
| 0.1.0's `config set`, `pause`, `verify` and `export` at format 2 | Refused, so an old command cannot drop `erase_after_days`. `status` works |
| Every command, option and default of 0.1.0's command line, every setting, and every import path in its manual | Present and unchanged |
| 0.1.0's own tests of its manual, C client, curl walkthrough, custom policy, custom task, hook, commands and HTTP API, against this release | 114 of 118 pass. The others assert the old check-in's field list, the old location of the problem codes, the comparison report's markup, and a served loss that the gate now reaches later |
| Replay of `fedpace-2` without AVX2, FMA and AVX-512, and with OpenBLAS's Nehalem kernels | Bit for bit |

## The new policy with old firmware

The demo scenario, with 600 devices for 10 hours at time scale 150, `validation_share=0` and no deadlines. Losses are those of the served model, times 1,000, for seeds 0, 1 and 2.

| Policy | Mean of hours 5 to 10 | Final | Worst rise above the best so far |
|---|---|---|---|
| 0.1.0 | 2.44, 2.42, 2.56 | 2.17, 2.25, 2.20 | 1.65, 1.65, 1.36 |
| As reviewed | 2.75, 3.72, 6.24 | 2.27, 2.69, 3.63 | 1.75, 2.22, 1.90 |
| With half the largest Newton share | –, 8.50, 7.42 | –, 10.5, 6.38 | –, 2.31, 2.39 |
| With smaller trust radii | –, 3.27, 7.36 | –, 2.56, 5.85 | –, 1.62, 3.38 |
| With a steeper discount | –, 5.89, 5.28 | –, 4.35, 5.39 | –, 2.17, 2.50 |
| Without drift detection | –, 3.01, 3.39 | –, 2.70, 3.07 | –, 1.79, 1.33 |
| Released | 3.16, 3.14, 3.42 | 2.73, 2.80, 3.04 | 1.17, 1.28, 1.07 |

The first guess was an oscillation from too large a step under delay, and the three variants that shrink the step or the stale weight show that it was wrong. Two things remain open:

- **The released policy is steadier here, but ends 24 to 38% above 0.1.0.**
- **A reversal can make the served model worse.** A real node was upgraded under 0.1.0's fleet at a served loss of 0.0059. The loss fell to 0.0032, went back to 0.0048 at a reversal, and ended at 0.0027. The probable cause is that the mean reported loss also rises when more of a period's updates come from the slow cohort. The gate would withhold such a version.

## Suspicions that were wrong

| Suspicion | Why it does not happen |
|---|---|
| Erasure deletes by file name and offset, so two installations with one archive URL destroy each other's objects | File names have a random part per incarnation |
| An imported drill erases the original's archive through `archive_urls` | The restore record clears that list |
| A worker serves a revoked token from its cache | It compares a shared counter on every request, before the cache |
| A batch's receipts say `pending` for a duplicate with another digest | The shortcut applies only if the record added every header |
| A Flower client without `evaluate` announces validation, and the gate then waits a week | The adapter detects Flower's placeholder |
| `StepContext.is_validated` changes during a step, and replay differs | Only records that invalidate a running step change it |
| A history of `fedpace-2` failed to replay at its first version | A constant had changed between the run and the replay. That is what the fixture in `tests/compatibility/` now catches |

## Defaults that stay

| Default | Risk | Why it stays |
|---|---|---|
| `validation.mode=auto` serves every version after a week without reports | A withheld version is then served | It is then a fleet without validators, which the policy protects. `required` would freeze such a fleet's model |
| One validating device starts the gate for the whole fleet | A test device that never reports freezes the served model for a week | It only delays, and status shows the gate |
| One device can stop an embedded node whose directory was copied in the last day | Faulty firmware interrupts service | The alternative reuses version numbers. `node confirm-current` resumes |
| `erase_after_days=0` | Personal data is kept | Erasure cannot be undone, and shortens replay |
| A new device installs the served model once a day | It can keep an early version for a day | Validation downloads install sooner, and the setting is there for the data plan |

A worker that is killed between a write to the spool and its report leaves that file until the node restarts.

## First use of 0.4.0

A model that wrote none of the code followed the tutorial with a wheel of ce1defdf, in a new environment on four shared cores. It chose other ports, and killed the node by its process id. Every step worked, in under three minutes. On unseen households the loss fell from 0.0715 to 0.0074 and recall rose from 0.24% to 100%, at 0.86% false alarms; 538 versions replayed. Chromium showed the dashboard during the release and after the abort without an error. Automatic promotion, automatic abort on failures, job configuration, and the audit of a second operator's changes, export and lookup then worked as the guides say. An abort on a higher loss was not tried.

| Finding | Outcome |
|---|---|
| With stages of 6 s and downloads 5 s apart, two releases that a fifth of the meters could not run became stable. With 30 s, the next was aborted | Promotion does not wait for installations, as the guide now says. The defaults had a worse ratio, 6 h to 24 h, so [canary devices no longer wait](channels.md#evidence) for that interval |
| The killed node caused 8 tracebacks in the fleet's terminal | Fixed. Nothing awaits aiohttp's writer task, which fails if the connection closes before the headers of `Expect: 100-continue` |
| A missing `ca.pem` gave `No such file or directory` without a name | Fixed; a malformed one is still not named |
| The trend read "confirmed a gain; they measured 0.0682 on version 0 and 0.0683 on version 0" | It now calls these the served losses. It still says `improving` while accepted versions wait for their release |
| The guides implied that a plan resets manual promotion, that the stage `none` exists, that a threshold needs 400 devices, and that excluded devices are served at once | Corrected |
| After the abort, "Loss by group" kept one row from a version that had never been served | Open; the row names its version |
| With a third of the fleet in the canary, a trial stayed at 197 reports until the abort cancelled it, about 30 s later | Not investigated; a threshold needs nearly all of a small fleet |
| Beside four devices that trained without validation, one that kept checking in and never uploaded held the first trial, as a slow device, for all 120 s of a test | Open; the longest hold was not measured |
| `model export` leaves no audit entry, unlike `export` | Left: any device can download those weights |

Of 62 respellings of the CSV file for `enroll --labels` and `label import`, none was misread. Labels are text, so `north.` and `2,0` stay as typed, and `label import` stores every column unless `--labels` selects some.

Both demos ran from a wheel and from a git URL, on two busy cores, in 64 to 77 s. They lost no update and replayed every version. Three of the four warned that the machine was too slow, and on three nodes recall reached only 9% and 11%, against 41% and 52% on one.

The compatibility tests had compared receipts only for embedded data, never compared the served model, and ran old programs only with today's libraries. `test_upgraded_installations.py` now does all three for each release, embedded and on three nodes, and the old C libraries run against a new node.
