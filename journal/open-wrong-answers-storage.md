# The open wrong answers of storage, clocks and clients

Each known issue under "Erasure", "Old copies, clocks and links" and "Clients" was examined again for evidence that the code ignored, and for a safer default. Two of them had been called undecidable although only a part was.

| Case | Verdict | Test |
|---|---|---|
| A corrected clock lost the usage of devices that had uploaded | Fixed | `test_clock_that_stays_in_a_later_month_resets_no_usage` and the next in `tests/ledger/test_clock.py` |
| A clock in a later month granted up to its whole allowance at once | Fixed, down to the first quarter | `test_skipped_days_of_a_month_accrue_no_allowance` |
| That quarter | No evidence: real downtime gives the same state | `test_wrong_clock_and_real_downtime_give_the_same_state` |
| A file-level restore that three devices report accepted revoked tokens | Fixed: it stops | `test_three_unsigned_claims_stop_a_file_copy_until_confirmed` in `tests/server/test_stale_data.py` |
| The same after a disk snapshot | No evidence: firmware that counts versions from 1 sends the same requests to a healthy node | `test_old_snapshot_and_healthy_node_get_the_same_requests_without_positions`, case `later_version` |
| Lost pending updates, and reused numbers | No evidence: correct firmware sends the same requests to a healthy node | Its other two cases |
| A link of release 0.2.0 | No evidence: it changes one file, which neither the nodes nor the copy have | The last test in `tests/compatibility/test_linked_models.py` |
| Objects of a partly archived seal | No evidence: only a random token tells them from another installation's, and the export lacks it | `tests/compatibility/test_archive_ownership.py` |
| `work_fraction` of a first job | No evidence: loops of two and five epochs make the same calls | `test_own_epoch_loops_of_any_length_make_the_same_calls_until_the_deadline` in `tests/client/test_features.py` |
| Retries of a client that keeps restarting | No evidence: a restart is a first start | `test_restart_in_an_outage_is_a_first_start_to_the_client` in `tests/client/test_outage_traffic.py` |

## Usage across a wrong month

The correction is evidence, but the first upload of the wrong month had overwritten the device's counters. Only the last option was built.

| Option | Assessment |
|---|---|
| At the correction, charge those devices the most that they can have used | No memory, and the cap holds. But status overstates their traffic until the month ends |
| Keep the previous counters, and add them back at the correction | A clock that is wrongly set back across the first of a month looks like a correction, and would charge the previous month to the present one for good |
| **Keep the previous sum with the time of its last update, and count it whenever that time is in the current month** | No step at the correction, so any order of steps works |

If a second month begins within 28 days of ledger time, the sums add up, so a clock that passes two month boundaries loses nothing. A clock that then returns only to the second month overstates the usage.

A device's row grows from 56 to 64 bytes in format 4, which is 320 MB for 40 million devices. Separate directions and a float64 time would have taken 72. Status therefore divides the earlier sum in the ratio of the later usage.

The allowance now accrues only over measured time. A clock that jumps from March 10 to April 19 grants 25% of the counted share where it granted 70%. The cost is that a fleet does not get the allowance of the days for which every machine was off. Granting nothing at first would be exact for a wrong clock, but after real downtime a device with a cap of 10 MB would wait about a day and a half for a job of 200 KB.

## Old copies

A changed marker file and three agreeing devices are independent signs, and a skip restores no revocation. The node now stops on both together. The cost: a healthy node that was moved without `node confirm-current` stops if three faulty devices agree within a day.

Stopping on claims alone would let any three tokens or one firmware bug stop a node that was never touched. Refusing all tokens after a skip is the same outage.

## Safer defaults that were rejected

| Case | Alternative | Why not |
|---|---|---|
| Link | Fail every credential command until the original `admin/` has confirmed the links | It breaks the documented second operator of upgraded installations with one model. A complete but outdated copy also cannot be told from the original, so it would give that confirmation falsely |
| Erasure | Delete unowned objects | They can be [another installation's only copy](bugs/unmarked-objects-stay.md). Status names them |
| `work_fraction` | Assume more epochs | A lower value raises the update's weight. The reported value is the highest possible one, so the update only counts too little |
| Retries | Retry less before the first check-in | With a daily restart, a cap of 10 MB affords 15 attempts a day. Returning within a minute plus a third of the outage, as a device without a cap must, takes at least 22. The client makes 90. More frequent restarts defeat any schedule that has a first attempt |
| Retries | Write the failure count to a file | The library would need a writable directory that outlives a reboot, and a clock. The protocol requires neither of a device |
