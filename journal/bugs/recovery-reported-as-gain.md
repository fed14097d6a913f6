# A loss above its start was called improving

**Found by:** independent tester (a model), model.

**How it showed.** The reported loss went from 1.0 to 1.8 to 1.15. Status said `improving`, "fell by 22%".

**Cause.** The trend took the first comparison that showed a fall. The longer windows at the start, and the first quarter, contained the rise.

**Fix.** If a shorter window at the start contradicts that fall, it decides. Without a gain over the start, the trend is `flat`, and the explanation gives both levels.

**Cost.** A hook's first score has no standard error, so one that is too low by a tenth can hide a gain of that size.

**Test.** `test_reversal_of_an_early_rise_is_no_gain` in `tests/server/test_trend.py`.
