# Independent checks before release 0.5.0

The testers were models that had not written the code, with their own recorders and checkers. Each had three to five cores of one shared machine. Unless they name another, these runs used commit b827911e, so they precede the fixes of their finds. No run lost an acknowledged update, gave a wrong receipt or failed a replay.

## Recorded histories on the last sources

Each had retries, duplicates, resumed and invalid uploads, and random commands of up to three operators. Erased and pruned histories got only the checks of answers.

| Commit | Histories | Faults | Acknowledged | Result |
|---|---|---|---|---|
| **74c24179, the final source** | Four: three domains with stages (twice), two domains, erasure with an archive | 37 | 8,979 | All passed, with unchanged checks |
| e3f946a0, two lines earlier | Thirteen: also embedded, capped links, full disks, a data cap, a recovery, and three rolling upgrades from 0.4.0 | 140 | 34,016 | Eight passed. The three upgrades **failed,** only at format 4 and through bugs of 0.4.0. Two **failed** rules of the checker that the manual contradicts, and passed once the tester had loosened those |
| c96bd53d, eb93980a | Three, with erasure | | | Two passed. One failed a check that took pruning for erasure |
| 209b77d1 | Twenty, with clock jumps, full disks and overload | | | Guarantee 5 **failed** in two, with 21.8 s on 20 Mbit/s and 27.3 s with a million values. The latter led to [a node fencing its own write](bugs/erasure-fences-own-write.md). Two more showed [a slow leader's link](bugs/slow-leader-link.md) and [`node replace`](bugs/replace-fails-across-file-systems.md). Four passed only with corrected checks, one had a false alarm, and two had errors of the harness |

None checked guarantees 17, 23, 26 or 45, power loss, S3 or the C client; the [fault suite](fault-runs-0.5.0.md) has its own checks. **Every tester still found a new bug or an error in the manual,** the last one [in the last commit](bugs/frequent-devices-fill-a-stage.md).

## Recorded histories under overload

Each had two operators, true losses, mass reconnections and a deadline of 19 s.

| Nodes and links | Faults | Acknowledged | Result |
|---|---|---|---|
| Three, 40 Mbit/s, one empty disk | 5 | 3,209 | The checker passed. One resolution took 19.3 s, and a vote 89 s |
| Five in three domains, 30 Mbit/s, archive, erasure after 80 s | 5 | 4,959 | **Failed:** a vote took 103 s, and erased data was logged as corrupt. Files stayed for up to 157 s against 120, which status reported at times |
| Three, 150 Mbit/s, 8.8 MB model, pruning | 3 | 342 | **Failed:** resolutions of up to 95 s, and an offset query answered 0. `node wait` and a live `verify` timed out. One `rollback` exited with 1 and took effect |
| Three, 50 Mbit/s, default gate, a cold start | 9 | 4,305 | Four alarms, which the tester attributed to rules of 0.4.0 in the checker |
| Three, 40 Mbit/s, 12 workers | 1 | 2,320 | **Failed:** 1,006 of 2,098 checked resolutions were up to 60 s late, and a vote was not back after 100 s |

Guarantees 1 to 4, 6 to 11, 13 to 15, 18, 19, 22, 28 to 30, 35 and 38 to 44 held, and so did M3. Guarantees 5, 16, 20 and 34 broke, and one reason under 12. The rest were not exercised.

## Recorded histories after those fixes

Both had kills, pauses and partitions, on uncapped links, and replay bit for bit.

| Commit | Nodes | Faults | Updates | Result |
|---|---|---|---|---|
| abc11613 | Five, for 290 s | 14 | 3,976 | It first **failed** one rule of the checker, which predates the documented change of 1ec7d7bb, and passed once the tester had adapted that |
| 9e5395fa | Three sites, for 230 s | 15 | 2,418 | Passed |

That tester also saw a voter stay out for over 130 s after a partition of 10 s, with name lookups of 5.5 s, and one lost domain restored only after 70 s on saturated cores. Each was one run, and neither was examined.

## Upgrades

Installations of all four releases, embedded and on three nodes, opened, returned their receipts, replayed, kept their served model and revocations, and served their own release's Python client. Each release's C firmware worked too. Withheld candidates stayed withheld only [while validators kept reporting](bugs/upgrade-forgets-validators-refusal.md).

Five recorded rolling upgrades had about 57 faults and restarts. Old and new nodes agreed on their state. The tester attributed the checker's remaining alarms to documented behaviour or the harness. One run with two domains logged unreadable segments twice around a one-way partition, which was not examined. Linked models, S3, nginx and power loss were not tested.

## Large fleets

| Run | Result |
|---|---|
| 1.12 million devices on three nodes, with labels, archive, pruning, erasure, releases, eight kills and a cold start | 31,148 queried receipts were right, and the export verified |
| 4,200 versions and 340 seals, begun on 0.4.0, with four kills | Sampled receipts and the replay were right |
| 330,000 updates with two kills of the publisher; 120,000 revocations under load | No find |
| All limits on labels, stages, exclusions and counters together | `/metrics` (7.6 MB) and the dashboard each delayed check-ins by about 0.9 s |

## Earlier testers' scripts

**On the final source, 228 of all 234 passed their first run.** Five of the others had too few cores, since five scripts shared three, or one had a single core. Each of those ran once more, on idle cores.

| Script | First run | Second run |
|---|---|---|
| A mass reconnection | **Failed** on eight cores of its own: 79.5% of the capacity, against 80% | None |
| The deadline with a large model | Failed: 46 of 67 updates were late | Passed, with at most 11.7 s |
| 96 nodes | Failed: not ready within 150 s | Passed |
| A slow node | Failed: a p99 of 7.1 s, and timeouts | Passed |
| A tenfold burst | A timeout in the harness | Passed |
| The audit of a removal | No verdict: `node remove`, right after `node add`, was refused because a node had not stored that change | Passed |

The check of M2 and M3 on six simulated tasks passed all 18 runs. Before that source, 37 scripts on releases and validation passed on b34d6cc4, and seven on clients on e3f946a0.

| Scripts | Commit | Result |
|---|---|---|
| 118 for the bugs of releases 0.2.0 and 0.3.0, without those of the served model | a7f2dcd9 | 117 passed. One could not install its Python in a namespace without a network, and passed outside |
| 25 for commands, clients and credentials of 0.4.0 | ebe2d45c | 24 passed. The one for erasure with many files twice reached too few files on busy cores, 5,770 and 6,973 of 8,192. On idle cores and 4504cda8 it reached 13,037, and passed |
