"""The fuzzer's plans cover every case, its damage is real, and one seed runs against etcd."""

import random
from pathlib import Path

import pytest

from tests.faults import etcd_fuzzer
from tests.faults.etcd_fuzzer import DISK_DAMAGES, FILE_DAMAGES, THIRD_STATES


def test_seeds_combine_every_damage_with_every_state_of_the_third_voter():
    plans = [etcd_fuzzer.draw_plan(random.Random(seed)) for seed in range(200)]
    combinations = {(plan.damage, plan.third_state) for plan in plans}
    assert len(combinations) == len(FILE_DAMAGES + DISK_DAMAGES) * len(THIRD_STATES)


@pytest.mark.parametrize("damage", FILE_DAMAGES)
def test_damage_changes_the_file(damage: str, tmp_path: Path):
    path, content = tmp_path / "db", b"record" * 100 + bytes(10_000)
    path.write_bytes(content)
    etcd_fuzzer.damage_file(path, damage, random.Random(1))
    assert not path.exists() or path.read_bytes() != content


async def test_voters_keep_every_record_after_seeded_damage(tmp_path: Path):
    await etcd_fuzzer.run_seed(1, tmp_path)
