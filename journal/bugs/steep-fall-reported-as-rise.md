# A steep fall of the loss was reported as a rise

**Found by:** the developer (a model), with generated loss curves.

**How it showed.** The training loss of 1,000 devices stayed at 1 for 100 versions, and fell to 0.1 in eight. In 40 of 40 seeds the trend was `rising`, as in "the loss rose from 0.284 to 0.844".

**Cause.** Each sixteenth of the history was compared with the latest window, which can cover a quarter. The last sixteenth is later than most of that window.

**Fix.** A part is compared only with windows that do not begin before it.

**Cost.** None.

**Test.** `test_late_steep_fall_is_no_rise` in `tests/server/test_trend.py`.
