"""The quadratic fleet under the default policy of format 1."""

from functools import partial

from tests.policy import quadratic

QuadraticFleet = partial(quadratic.QuadraticFleet, format_version=1)
create_cold_fleet = partial(quadratic.create_cold_fleet, format_version=1)
