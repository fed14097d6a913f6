# Readings came from the wrong value column

**Found by:** independent tester (a model), usage.

**How it showed.** With `Energy (export)` before `Energy (import)`, or kvarh before kWh, a simulation used the first without a message.

**Cause.** Names are compared without their parenthesis, and the first match won.

**Fix.** Several matches for a value, time, meter or channel column are refused with their names. So is a single match that names an exported or reactive quantity, if the file has other columns.

**Cost.** Such a file needs `value_column`.

**Test.** `test_ambiguous_value_column_is_refused` in `tests/files/test_ordinary_input.py`.
