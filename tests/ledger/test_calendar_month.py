"""The data cap's month."""

import pytest

from fedpace.ledger import data_usage


@pytest.mark.filterwarnings("error")
def test_month_is_computed_without_a_deprecated_operation():
    """NumPy 2.6 deprecates the addition of a plain integer to a date."""
    compute_month = data_usage._get_month_of_day.__wrapped__  # Without its cache.
    assert compute_month(1_799_000_000 // 86400) == (1_798_761_600, 1_801_440_000)
