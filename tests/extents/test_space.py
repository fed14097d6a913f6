from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedpace.extents import space

_FREE_BYTES, _RESERVED_BYTES = 1_541_000, 101_000


def _forecast_days(
    monkeypatch: pytest.MonkeyPatch, get_deleted_bytes: Callable[[int], int]
) -> float | None:
    """Write 1,000 bytes a minute for two hours."""
    minute = 0
    monkeypatch.setattr(space, "time", SimpleNamespace(monotonic=lambda: 60.0 * minute))
    monkeypatch.setattr(space, "shutil", SimpleNamespace(disk_usage=lambda _: (0, 0, _FREE_BYTES)))
    disk_space = space.DiskSpace(Path(), _RESERVED_BYTES)
    for minute in range(1, 121):
        disk_space.written_bytes += 1000
        disk_space.deleted_bytes = get_deleted_bytes(minute)
        disk_space.has_free_space()
    assert disk_space.compute_write_rate() == pytest.approx(1000 / 60)
    return disk_space.compute_days_until_full()


def test_steady_growth_is_extrapolated_to_the_watermark(monkeypatch: pytest.MonkeyPatch) -> None:
    # 1,440,000 bytes above the watermark last 1,440 minutes.
    assert _forecast_days(monkeypatch, lambda _: 0) == pytest.approx(1.0)


def test_periodic_pruning_is_no_growth(monkeypatch: pytest.MonkeyPatch) -> None:
    assert _forecast_days(monkeypatch, lambda minute: max(0, minute // 7 - 2) * 7000) is None


def test_missing_directory_has_no_free_space(tmp_path: Path) -> None:
    assert not space.DiskSpace(tmp_path / "missing", 0).has_free_space()


def test_refill_and_backlog_after_a_restart_are_no_trend(monkeypatch: pytest.MonkeyPatch) -> None:
    minute = 0
    monkeypatch.setattr(space, "time", SimpleNamespace(monotonic=lambda: 60.0 * minute))
    monkeypatch.setattr(space, "shutil", SimpleNamespace(disk_usage=lambda _: (0, 0, _FREE_BYTES)))
    disk_space, forecasts = space.DiskSpace(Path(), _RESERVED_BYTES), []
    disk_space.written_bytes = 30_000
    for minute in range(1, 9):  # noqa: B007
        disk_space.restored_bytes += 9000
        disk_space.written_bytes += 10_000
        forecasts.append(disk_space.compute_days_until_full())
    assert forecasts == [None] * 3 + [pytest.approx(1.0)] * 5


async def test_reserve_has_room_for_a_seal_and_the_next_version(start_maintained, monkeypatch):
    cluster = await start_maintained(1)
    checkpoint_bytes = sum(item.length for item in (await cluster.publish_version()).get_extents())
    monkeypatch.setattr(space, "_REFRESH_SECONDS", 0)

    def has_free_space(free_bytes):
        with monkeypatch.context() as patch:
            patch.setattr("shutil.disk_usage", lambda _: (free_bytes, 0, free_bytes))
            return cluster.stores["node1"].has_free_space()

    for _ in range(2):  # The second time, the node has only loaded a snapshot.
        assert [has_free_space(count * checkpoint_bytes) for count in (3, 4)] == [False, True]
        await cluster.seal_history()
        await cluster.stop_node("node1")
        await cluster.start_node("node1")
