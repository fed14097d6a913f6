"""The dashboard's figures equal the data that they describe."""

import pytest

from fedpace.monitoring.chart import build_chart
from tests.support.installations import send_request
from tests.support.monitoring import TimelineDriver, assess_quality
from tests.support.validation import GateDriver, create_validators


def run_trials(losses):
    driver = GateDriver(
        create_validators(200), lambda _, version: losses[version], maximum_interval_seconds=600
    )
    for _ in losses[1:]:
        driver.run_trial(900)
    return driver.coordinator


def test_scale_of_the_chart_includes_withheld_losses():
    timeline = run_trials([1.0, 9.1]).state.timeline
    chart = build_chart(timeline.periods, timeline.events)
    assert float(chart.loss_ticks[-1].label) == pytest.approx(9.1, rel=0.1)


def test_restored_model_keeps_its_validation_loss_when_training_losses_arrive():
    driver = TimelineDriver(run_trials([1.0, 0.5, 0.25]))
    driver.roll_back(1)
    driver.publish_version([1.5] * 20)
    assert assess_quality(driver.state)[0].served.loss == pytest.approx(0.5, rel=0.1)


def test_explanation_counts_every_version():
    driver = TimelineDriver()
    for _ in range(3):
        driver.publish_version([1.0] * 20)
    assert "3 versions and 60 updates" in assess_quality(driver.state)[0].explanation


def test_lookup_takes_values_as_they_are_copied_from_the_page(start_cluster):
    connection = start_cluster().connection
    path = "/dashboard?device=+meter+&version=1,000"
    page = send_request(connection, path, token=connection.monitor_token).body.decode()
    assert "Device meter " in page
    assert "version=1000 was not published" in page
