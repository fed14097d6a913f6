# Identifiers, labels, readings and job settings were silently misread

**Found by:** independent testers (models), workflows and clients.

| How it showed | Cause | Fix |
|---|---|---|
| `="00120034"` was enrolled literally | Cells were only stripped | Every CSV reader removes `="..."`, `=T("...")`, and an apostrophe before a digit. Identifiers that were rounded to 15 digits, and labels such as `2.10E+00`, are refused |
| Excluding `Großbach` left `GROSSBACH` training | The normal form is only in lower case | From format 5 on, selectors also match a sharp s, Turkish i and Greek variants. A change of labels reuses the known spelling |
| One error code flattened its meter's other days | Each meter is divided by its mean | A value of 100 times its meter's other values and the fleet's usual peak is refused, until `outlier_days` says `drop` or `keep` |
| `jobs configure epoch_count=2` left `2.0` | The command compared with `==` | It compares the encoded settings |

The normal form of labels did not change, since stored labels and commands of 0.4.0 have it.

Of 191 respellings of a device list, two files of readings and a settings file, one was misread: the label in exponent form.

**Cost.** At the upgrade to format 5, an exclusion or a stage starts to match the other spellings. An identifier that really is an apostrophe and a digit needs a second apostrophe, or a `.jsonl` file. An error code below that ratio, such as 65535 among readings in Wh, is still taken for a load.

**Test.** `tests/deployment/test_enrollment.py`, `tests/rollout/test_job_control.py`, `tests/simulation/test_readings.py` and `tests/server/test_command_outcomes.py`.
