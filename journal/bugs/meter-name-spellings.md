# One meter's readings were split between two spellings of its name

**Found by:** developer (a model), with rewritten variants of small readings files.

**How it showed.** A row with a decomposed accent, full-width letters or another letter case silently became a second meter. `1 210,26` was refused.

**Cause.** Names were compared as code points, and only commas and points could group digits.

**Fix.** Names are normalized with NFKC. Names that differ only in letter case are refused. Spaces may separate thousands.

**Cost.** Meters whose names really differ only in letter case must be renamed.

**Test.** `test_spellings_of_one_meter_are_joined_or_refused` and `test_spaces_can_separate_thousands` in `tests/files/test_ordinary_input.py`.
