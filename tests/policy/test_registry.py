from pathlib import Path

import pytest
from numpy.testing import assert_allclose

from fedpace.errors import InputError
from fedpace.policy.interface import PolicySpec
from fedpace.policy.registry import create_policy
from tests.policy.driver import PolicyDriver

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def test_documented_policy_loads_by_import_path(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLES_DIRECTORY)
    driver = PolicyDriver("custom_policy:SampleWeightedMean", [0], buffer_size=2)
    result = driver.apply_updates([[4], [8]], staleness=[0, 1], sample_count=[3, 1])
    assert_allclose(result.parameters, [0.75 * 4 + 0.25 * 8 / 2])
    assert result.pace.buffer_size == result.state["update_count"] == 2


def test_any_import_failure_is_input_error(tmp_path, monkeypatch):
    (tmp_path / "failing_policy.py").write_text("raise OSError('no calibration file')")
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(InputError, match="no calibration file"):
        create_policy(PolicySpec("failing_policy:Policy"))


def test_unknown_name_lists_built_in_policies():
    with pytest.raises(InputError, match="fedbuff"):
        create_policy(PolicySpec("fedavg"))
