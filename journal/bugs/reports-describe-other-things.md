# Reports gave another version's loss, another time, or no warning

**Found by:** independent testers (models), reports, and backup and recovery.

| How it showed | Cause | Fix |
|---|---|---|
| An abort's version had a loss 9 to 190 times too low | It got the training losses around its number, but no device trains it | `versions` and `status` follow it to the version whose weights it has |
| After five hours without power, the version was "10 s old", and the start was listed at the shutdown | Ledger time omits unmeasured downtime, and the StartRecord preceded the clock's reading | The age uses wall time, and a start logs a changed clock first |
| A revoked or unknown device looked healthy, and its refusals vanished at a restart | The report had neither fact | Both are shown, with the time of the last start |
| Two versions were "served" in a release | The row had no channel | It names the channel |
| A lookup without a quorum printed an `SSLContext` | aiohttp's error text has it | The gateway gives only the cause |
| During an upgrade, `status` lacked `upgrade_pending` if an old node answered | Only the node compared formats | The command adds it for a node that names no format |
| A comparison's headline (2.00) and table (2.14) disagreed | Not reproduced. Both print one median of per-seed ratios, but the ratio of the table's median times differs from it, and so does the inverse for a slower policy | The headline repeats the table's cell and says how it is computed |

**Cost.** A start after a reboot logs its reading one record earlier. Status has three optional fields more for lookups, and one for the format.

**Test.** `tests/monitoring/test_lookups.py`, `tests/server/test_clock_monitor.py`, `tests/compatibility/test_operator_commands.py` and `tests/simulation/test_comparison.py`.
