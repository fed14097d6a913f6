# The readings importer merged, filled and scaled values silently

**Symptom.** Export rows in under a quarter of a file were averaged with import. One register reading of 0 became 20,031 kWh. One household's seven quantities became seven meters.

**Fix.** Every step that changes a value moved to `reading_days.py`, and was reviewed.

| Step | Before | Now |
|---|---|---|
| Two values for one time | Averaged in up to 25% of the times | Refused, unless the time zone database says that some zone repeats that time |
| Channels or units at different times | Mixed | Refused; `row_filter` selects |
| A meter's interval changes | Energy per interval changed its scale | Refused; `is_energy` decides |
| A register falls, starts a day at 0, or jumps | A difference like any other | Refused; `register_faults` decides |
| A register's gap at a day's start or end | A load of 0 | The nearest difference |
| Finer register readings | Their mean, which a gap shifted | The first in each slot |
| Registers among a majority of interval meters | Used as loads | Refused |
| Columns without a meter column | All were meters | Refused if their names have different quantities; `meter_pattern` selects |
| A title such as `Meter,17` | Taken as the header | The widest line with a known column is the header |
| 24:00 | Refused | The end of its day. In a file without 00:00, all times are ends of intervals |

**Wrong guess.** The first list of quantities had the unit `m3`, and refused the meters M1 to M6.

**Cost.** The 537 Swiss households give the same bytes as before, in 3.9 s of CPU time against 4.0 (one run each). Of 133 variants of three sample files, none was misread. Two ordinary ones are refused: an unnamed time column that is not the first, and a column of remarks beside the meters' columns.

**No evidence.** A corrected row on the night of a change of clocks looks like the repeated hour. Quantities with names that are not in the list look like meters.

**Tests.** `tests/simulation/test_readings.py`.
