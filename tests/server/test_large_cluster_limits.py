"""Limits of a node that tighten as its cluster grows."""

import pytest

from fedpace.server.replica.batching import compute_batch_interval


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every node applies every record")
def test_interval_between_a_busy_nodes_commits_at_most_doubles_from_12_to_48_nodes():
    assert compute_batch_interval(48) <= 2 * compute_batch_interval(12)
