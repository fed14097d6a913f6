"""Strict expected failures that a failed assertion in their setup does not satisfy."""

from contextlib import contextmanager

import pytest


def expect_failure(*values, reason):
    """Return a case for `pytest.mark.parametrize`."""
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, marks=[mark, pytest.mark.timeout(120)])


@contextmanager
def convert_setup_errors():
    """Raise RuntimeError instead of AssertionError, which the shared helpers raise too."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError(f"the test's setup failed: {error}") from error
