# An apostrophe before a letter, and a common error code, were still misread

**Found by:** independent tester (a model), checking [the first fix](input-is-silently-misread.md).

**How it showed.** `'F4CE360002` kept its apostrophe while `'00124B0001` lost it. A day of 999999 for every meter was taken for load.

**Cause.** The mark was removed only before a digit. With over 10% of codes, the fleet's usual peak was the code itself.

**Fix.** A plain or typographic apostrophe is removed before any serial with a digit. The peak is that of the median day.

**Failed attempt.** Taking it over distinct values refused heaters with two standby values, as a further tester found.

**Still enrolled as typed:** an apostrophe before a name without digits, `1.200.345`, `1 200 346`, `1.2E11`, `=0012`, and rounded long serials beside an exact one. A label that differs only by a Turkish dotless i counts as the same label.

**Cost.** A code that fills over a tenth of most days of most meters is still taken for a load.

**Test.** `tests/deployment/test_enrollment.py` and `tests/simulation/test_readings.py`.
