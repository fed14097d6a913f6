# `under_replicated` never ended for a model of zeros

Found by an independent tester (a model), core. No data was at risk.

A rebuild leaves holes where the first versions are all zeros. A node [remembers the holes that it has verified](copies-are-undercounted.md), but only to each extent's last byte, while the count covers whole runs with their padding. The padding between two holes therefore had too few copies for ever.

A verified hole now extends to the end of its last block, as data does. It costs nothing.

**Test.** `test_padding_between_intact_holes_is_a_stored_range` in `tests/extents/test_domains.py`.
