"""Thresholds and bounds in the ledger. `score_version` has the expected values."""

import dataclasses
import zlib

import pytest

from fedpace.deployment.overrides import override_settings
from fedpace.detection import results
from fedpace.errors import InputError
from fedpace.ledger.settings import Settings
from fedpace.monitoring.detection import find_detection_problems, summarize_detection
from fedpace.rollout.membership import can_validate_for_gate
from fedpace.rollout.promotion import build_due_record
from tests.support.detection import DETECTOR_SETTINGS, DetectorDriver, score_version
from tests.support.rollout import change_channels, change_settings, check_in, store_labels
from tests.support.validation import replay_log


def get_offer(driver, device_id="meter-0"):
    reply = check_in(driver.coordinator.state, device_id)
    return reply.inference_version, reply.inference_threshold


def expect_offer(version, source_version=None):
    scale = 10 ** (version if source_version is None else source_version)
    return version, pytest.approx(0.9 * scale, rel=0.02)


def test_every_version_is_served_with_its_own_threshold_and_replay_agrees():
    driver = DetectorDriver()
    store_labels(driver.coordinator, {f"meter-{i}": ("region=north",) for i in range(30)})
    assert get_offer(driver) == (0, None)
    assert [item.code for item in find_detection_problems(driver.metadata)] == ["no_threshold"]
    for version, recall in [(1, 0.5), (2, 1.0)]:
        assert driver.decide_version().reason == "accepted"
        assert get_offer(driver) == expect_offer(version)
        fleet, north = summarize_detection(driver.metadata).stable.labels
        # Of 200 normal rows 20 alarm, and of 20 anomalies 10 or 20.
        expected = {"false_alarm_rate": 0.1, "recall": recall, "precision": recall / (1 + recall)}
        assert fleet.values == pytest.approx(expected | {"missed": 1 - recall}, abs=0.01)
        assert north.label == "region=north" and 0 < north.report_count < fleet.report_count
        assert north.counters == {"missed": 20 * (1 - recall) * north.report_count}
        assert sum(count for *_, count in north.normal_scores) == 200 * north.report_count
    assert not list(find_detection_problems(driver.metadata))
    state, _ = replay_log(driver.coordinator, driver.coordinator.log)
    assert state.metadata.detection == driver.metadata.detection


def test_threshold_follows_its_weights_through_channels_aborts_and_rollbacks():
    driver = DetectorDriver()
    coordinator = driver.coordinator
    driver.decide_version()
    first_entry = driver.metadata.versions[1]
    store_labels(coordinator, {"canary": ("region=north",)})
    change_settings(coordinator, 'rollout.stages=["region=north"]')
    driver.decide_version()
    change_channels(coordinator, "promote")
    assert (get_offer(driver), get_offer(driver, "canary")) == (expect_offer(1), expect_offer(2))
    change_channels(coordinator, "abort")
    assert get_offer(driver) == get_offer(driver, "canary") == expect_offer(3, 1)

    driver.publish_version()  # No device validates version 5.
    change_channels(coordinator, "pin", version=5, is_pinned=True)
    assert get_offer(driver) == (5, None)
    assert driver.decide_version().reason == "accepted"
    assert get_offer(driver) == expect_offer(5)
    assert coordinator.apply_record(coordinator.prepare_rollback(first_entry))
    assert get_offer(driver) == expect_offer(7, 1)


def test_threshold_includes_devices_that_report_after_the_timeout():
    def score(device_id, version):
        is_late = int(device_id.removeprefix("meter-")) % 4 == 0
        return score_version(device_id, version + is_late)

    driver = DetectorDriver(score=score, max_relative_error=0.5)
    driver.validators[::4] = [
        dataclasses.replace(item, latency_seconds=3000) for item in driver.validators[::4]
    ]
    assert driver.decide_version().reason == "accepted"
    # The late quarter's scores are uniform up to 100, and 40% of them exceed 60.
    assert get_offer(driver) == (1, pytest.approx(60, rel=0.25))


def create_regional_driver(*assignments):
    """The north is a quarter of the fleet, and its scores are ten times the others'."""

    def score(device_id, version):
        return score_version(device_id, min(version, 2) + (device_id in north_ids))

    driver = DetectorDriver(200, score, max_relative_error=0.5)
    north_ids, validators = {item.device_id for item in driver.validators[::4]}, driver.validators
    store_labels(driver.coordinator, dict.fromkeys(north_ids, ("region=north",)))
    change_settings(driver.coordinator, *assignments)

    def decide_version():
        state = driver.coordinator.state
        driver.validators = [x for x in validators if can_validate_for_gate(state, x.device_id)]
        return driver.decide_version().reason

    return driver, decide_version


def test_version_accepted_during_a_release_gets_its_threshold_from_the_whole_fleet():
    driver, decide_version = create_regional_driver('rollout.stages=["region=north"]')
    decide_version()
    change_channels(driver.coordinator, "promote")
    assert decide_version() == "accepted"
    change_channels(driver.coordinator, "promote", version=2, stage="")
    assert get_offer(driver) == (2, None)
    assert "canary (region=north)" in next(find_detection_problems(driver.metadata)).message
    decide_version()
    assert get_offer(driver) == (2, pytest.approx(600, rel=0.25))


@pytest.mark.parametrize("change", ["inclusion", "labels", "inclusion during the trial"])
def test_threshold_is_replaced_once_excluded_devices_return(change):
    driver, decide_version = create_regional_driver('jobs.excluded=["region=north"]')
    coordinator, apply_record = driver.coordinator, driver.apply_record

    def include_before_decision(record):
        if (trial := driver.gate.trial) and trial.report_count == 10:
            change_settings(coordinator, "jobs.excluded=[]")
        return apply_record(record)

    if change == "inclusion during the trial":
        driver.apply_record = include_before_decision
    decide_version()
    assert get_offer(driver) == expect_offer(1)
    driver.apply_record = apply_record
    change_settings(coordinator, "rollout.promotion=manual")
    if change == "labels":
        store_labels(coordinator, {f"meter-{i}": ("region=",) for i in range(200)})
    else:
        change_settings(coordinator, "jobs.excluded=[]")
    decide_version()
    assert get_offer(driver) == (1, pytest.approx(60, rel=0.25))


def test_devices_count_equally_whatever_their_number_of_rows():
    def score(device_id, version):
        is_slow = int(device_id.removeprefix("meter-")) % 2
        return score_version(device_id, version + is_slow, 50 if is_slow else 800)

    driver = DetectorDriver(score=score, max_relative_error=0.5)
    assert driver.decide_version().reason == "accepted"
    # A fifth of the slow half's scores exceed 80. A tenth of all rows would exceed 9.5.
    assert get_offer(driver) == (1, pytest.approx(80, rel=0.1))


def test_version_accepted_before_the_setting_starts_no_release():
    driver = DetectorDriver(false_alarm_rate=0.0)
    change_settings(driver.coordinator, 'rollout.stages=["10%"]')
    driver.decide_version()
    assert build_due_record(driver.metadata, "first", 1, driver.now_seconds) is not None
    change_settings(driver.coordinator, "detection.false_alarm_rate=0.1")
    assert build_due_record(driver.metadata, "first", 1, driver.now_seconds) is None


@pytest.mark.parametrize(
    ("score", "expected"),
    [
        (None, "no device reported normal scores"),
        (lambda *arguments: score_version(*arguments, row_count=2), "would not reach 576"),
        (
            lambda *arguments: dataclasses.replace(
                score_version(*arguments), normal_scores=[1] * 99
            ),
            "are equal",
        ),
    ],
)
def test_candidate_with_too_little_evidence_is_withheld(score, expected):
    driver = DetectorDriver()
    driver.decide_version()
    driver.score = score
    assert driver.decide_version().reason == "no_threshold"
    assert get_offer(driver) == expect_offer(1)
    (problem,) = find_detection_problems(driver.metadata)
    assert "withheld version 2" in problem.message and expected in problem.message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rate's error exceeds its limit")
def test_thousand_devices_with_sixteen_rows_get_a_threshold_for_one_percent():
    def score_household(device_id, version):
        """Each device has its own scale, so its alarms are correlated."""
        result = score_version(device_id, version, row_count=16)
        scale = 1.02 ** (zlib.crc32(device_id.encode()) % 200)
        return dataclasses.replace(result, normal_scores=scale * result.normal_scores)

    driver = DetectorDriver(1000, score_household, false_alarm_rate=0.01)
    driver.validators = driver.validators[:700]  # 30% are offline.
    assert driver.decide_version().reason == "accepted"


@pytest.mark.parametrize("change", ["false_alarm_rate=0.2", "refresh_seconds=1"])
def test_outdated_threshold_is_replaced_although_no_candidate_is_better(change):
    driver = DetectorDriver()
    driver.decide_version()
    driver.get_loss = lambda _, version: version
    driver.score = lambda device_id, version: score_version(device_id, version + 1)  # A drift.
    assert driver.decide_version().reason == "worse"
    assert get_offer(driver) == expect_offer(1)
    assert summarize_detection(driver.metadata).stable.labels[0].values["false_alarm_rate"] > 0.2
    change_settings(driver.coordinator, f"detection.{change}")
    assert get_offer(driver) == expect_offer(1)
    assert driver.decide_version().reason == "worse"
    expected = 100 * (1 - driver.metadata.settings.detection.false_alarm_rate)
    assert get_offer(driver) == (1, pytest.approx(expected, rel=0.02))
    change_settings(driver.coordinator, "detection.false_alarm_rate=0")
    assert get_offer(driver) == (1, None)


@pytest.mark.parametrize(
    ("options", "name", "second_reason"),
    [
        ({"minimum": {"recall": 0.7}}, "recall", "accepted"),
        ({"maximum": {"missed": 0.2}, "false_alarm_rate": 0.0}, "missed", "accepted"),
        ({"maximum": {"unreported": 0.2}}, "unreported", "out_of_bounds"),
    ],
)
def test_gate_withholds_a_lower_loss_outside_a_bound(options, name, second_reason):
    driver = DetectorDriver(**options)
    decision = driver.decide_version()
    assert (decision.reason, decision.group) == ("out_of_bounds", name)
    assert driver.metadata.inference_version == 0
    assert driver.decide_version().reason == second_reason


def test_metrics_alone_cost_no_validation_and_no_time():
    drivers = [DetectorDriver(score=item, false_alarm_rate=0.0) for item in (None, score_version)]
    for driver in drivers:  # After a series of gains, a trial does not wait for the slow devices.
        driver.validators[::3] = [
            dataclasses.replace(item, latency_seconds=600) for item in driver.validators[::3]
        ]
        assert [driver.decide_version().reason for _ in range(5)] == ["accepted"] * 5
    assert drivers[0].gate.decisions == drivers[1].gate.decisions
    assert drivers[0].request_count == drivers[1].request_count
    assert summarize_detection(drivers[0].metadata) is None
    (fleet,) = summarize_detection(drivers[1].metadata).models[1].labels
    assert fleet.values == {"missed": 0.5}


def test_every_label_with_a_report_has_its_metrics_until_the_fleet_drops_it(monkeypatch):
    monkeypatch.setattr(results, "MAX_LABEL_COUNT", 100)
    driver = DetectorDriver(false_alarm_rate=0.05)
    change_settings(driver.coordinator, "rollout.promotion=manual")
    for name in ("feeder", "line", "pole"):
        changes = {f"meter-{i}": ("feeder=", "line=", f"{name}={i}") for i in range(100)}
        store_labels(driver.coordinator, changes)
        driver.decide_version()
        status = summarize_detection(driver.metadata)
        fleet, *labels = status.models[-1].labels
        assert len(labels) == fleet.report_count > results.MAX_HISTOGRAM_LABEL_COUNT
        assert all("false_alarm_rate" in item.values for item in labels)
        assert len(status.stable.labels) <= 101


def test_state_is_bounded_in_versions_labels_and_names(monkeypatch):
    for name in ("MAX_ACCEPTED_COUNT", "MAX_HISTOGRAM_LABEL_COUNT", "MAX_COUNTER_NAME_COUNT"):
        monkeypatch.setattr(results, name, 3)
    monkeypatch.setattr(results, "MAX_DETAILED_COUNT", 2)

    def score(device_id, version):
        counters = {device_id.replace("-", "_"): 1}
        return dataclasses.replace(score_version(device_id, version), counters=counters)

    driver = DetectorDriver(score=score)
    store_labels(driver.coordinator, {f"meter-{i}": (f"feeder={i}",) for i in range(100)})
    for _ in range(5):
        driver.decide_version()
    models = summarize_detection(driver.metadata).models
    counts = [sum(bool(label.normal_scores) for label in item.labels) for item in models]
    assert ([item.version for item in models], counts) == ([3, 4, 5], [0, 4, 4])
    assert len(models[0].labels) == 1
    assert {len(item.labels[0].counters) for item in models} == {3}


@pytest.mark.parametrize(
    ("assignments", "expected"),
    [
        (["validation.mode=auto"], "need validation.mode=required"),
        (["detection.false_alarm_rate=1"], "<= 0.5"),
        (["detection.minimum.recall=50"], "<= 1"),
        (["detection.minimum.Recall=0.5"], "lower-case"),
        (["detection.minimum.a=0.5", "detection.maximum.a=0.4"], "exceeds maximum.a"),
        (["detection.minimum.recall=0.5", "detection.false_alarm_rate=0"], "needs a false_alarm"),
        ([f"detection.minimum.{name}=0.5" for name in "abcdefghi"], "8 metrics"),
    ],
)
def test_invalid_setting_is_refused(assignments, expected):
    with pytest.raises(InputError, match=expected):
        override_settings(Settings(), [*DETECTOR_SETTINGS, *assignments])
