"""The dashboard in a real browser."""

import re
import signal

import pytest

from tests.support.browser import assert_fits_window, open_page
from tests.support.detection import DETECTOR_SETTINGS, validate_until_decided
from tests.support.installations import run_fedpace
from tests.support.traffic import FAST_SETTINGS, open_device, upload_and_resolve, upload_constant
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external

MARKUP_ID = "<b>a/b?c#d</b>&version=1 " + "x" * 60
HELD_BUFFER = ["minimum_interval_seconds=300", "maximum_interval_seconds=300"]


def open_dashboard(connection, **options):
    credentials = {"username": "operator", "password": connection.monitor_token}
    return open_page(
        connection.node_urls["node1"] + "/dashboard", http_credentials=credentials, **options
    )


def list_heights(page, selector="path.training"):
    """Return the curve's vertical coordinates, from 0 at the top to 100, for each of its parts."""
    lines = page.get_attribute(selector, "d").split("M")[1:]
    return [list(map(float, re.findall(r",([\d.]+)", line))) for line in lines]


def test_page_shows_losses_events_and_lookups_at_any_width(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    connection = cluster.connection
    for loss in [8, 8, 8, 4, 1e30, 2, 1]:
        upload_and_resolve(connection, MARKUP_ID, training_loss=loss)
    with open_dashboard(connection) as page:
        assert page.inner_text("#loss").split()[0] == "1"
        (heights,) = list_heights(page)
        assert (heights[0], heights[-1], heights) == (0, 100, sorted(heights))
        assert page.locator("path.training").bounding_box()["height"] > 200

        run_fedpace("config", "set", cluster.directory, *HELD_BUFFER, "--yes")
        upload_constant(connection, MARKUP_ID)
        run_fedpace("rollback", cluster.directory, 3, "--yes")
        page.reload()
        assert page.inner_text("#loss").split()[0] == "4"  # As reported on version 3.
        assert page.locator("line.mark").count() == 2
        assert "rollback to 3" in page.locator(".mark-label").all_inner_texts()
        assert "minimum_interval_seconds: 0 to 300" in page.inner_text("#events")
        assert sum(map(int, page.locator("#speeds td.rejected").all_inner_texts())) == 1

        page.fill("[name=device]", MARKUP_ID)
        page.click("button")
        assert MARKUP_ID in page.inner_text("#device h2")
        assert page.locator("#device td.rolled").all_inner_texts() == ["", *"8888", "", "", ""]
        page.click("#device td.in >> text=5")
        assert page.inner_text("#version-details td.rolled") == "8"
        page.click("nav >> text=hour")
        assert page.locator("#device, #version-details, path.training").count() == 3
        for width in (1280, 920, 390):
            assert_fits_window(page, width)
        for text, expected in [("99", "was not published"), ("x", "must be an integer")]:
            page.fill("[name=version]", text)
            page.click("button")
            assert expected in page.inner_text("#lookup")


def test_page_shows_a_release_and_labels_as_text(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    connection, directory = cluster.connection, cluster.directory
    label = "region=<img src>&amp;\"'" + "x" * 48
    with open_dashboard(connection) as page:
        assert not page.is_visible("#rollout")
        run_fedpace("label", "set", directory, "meter", label)
        run_fedpace("rollout", "plan", directory, label, "--promotion", "manual")
        upload_and_resolve(connection, "meter")
        run_fedpace("rollout", "promote", directory)
        run_fedpace("jobs", "exclude", directory, label)
        with open_device(connection, "meter") as device:
            device.report_failure("storage")
            device.check_in()
        page.wait_for_selector("#rollout td.failures:text('storage 1')", timeout=60_000)
        assert f"Canary: version 1 on {label}" in page.inner_text("#rollout")
        assert page.locator("#rollout td.label").all_inner_texts() == ["all devices", label]
        page.fill("[name=device]", "meter")
        page.click("button")
        assert f"canary; excluded from training. Labels: {label}" in page.inner_text("#device")
        assert page.locator("img").count() == 0
        for width in (1280, 920, 390):
            assert_fits_window(page, width)
        run_fedpace("rollout", "abort", directory)
        page.wait_for_selector("#rollout p:has-text('version 2 has the weights of version 0')")


def test_page_plots_precision_recall_and_false_alarms(start_cluster):
    cluster = start_cluster(settings=[*FAST_SETTINGS, *DETECTOR_SETTINGS])
    connection, label = cluster.connection, "region=<img src>&amp;\"'" + "x" * 48
    run_fedpace("label", "set", cluster.directory, "meter-0", label)
    for expected in ["accepted", "accepted", "out_of_bounds"]:
        if expected != "accepted":
            run_fedpace("config", "set", cluster.directory, "detection.minimum.recall=0.75")
        upload_and_resolve(connection, "meter-0")
        assert validate_until_decided(connection) == expected
    with open_dashboard(connection) as page:
        assert "Stable version 2: threshold " in page.inner_text("#detection")
        # Recall is 100% in even versions and 50% in odd ones, and precision 50% and 33%.
        assert list_heights(page, "#recall path.validation") == [[0, 50, 0]]
        assert list_heights(page, "#recall path.withheld") == [[50]]
        assert page.get_attribute("#recall line.mark", "y1") == "25.0"
        (precisions,) = list_heights(page, "#precision path.validation")
        assert precisions == pytest.approx([20, 47, 20], abs=3)
        (rates,) = list_heights(page, "#false_alarm_rate path.validation")
        target = float(page.get_attribute("#false_alarm_rate line.mark", "y1"))
        assert rates == pytest.approx([target] * 3, abs=4)
        assert page.locator("#recall path.validation").bounding_box()["height"] > 50
        assert page.locator("#stable-labels td.label").all_inner_texts() == ["all devices", label]
        assert page.locator("img").count() == 0
        for width in (1280, 920, 390):
            assert_fits_window(page, width)


def test_refresh_keeps_the_position_and_a_frozen_node_shows_the_age(start_cluster):
    cluster = start_cluster(node_count=3, settings=FAST_SETTINGS)
    connection = cluster.connection
    upload_and_resolve(connection, "meter")
    with open_dashboard(connection) as page:
        page.set_viewport_size({"width": 390, "height": 500})
        page.fill("[name=device]", "half typed")
        page.evaluate("scrollTo(0, 300)")
        upload_and_resolve(connection, "meter")
        page.wait_for_selector("#version:text-matches('^2')")
        assert page.evaluate("scrollY") == 300
        assert page.input_value("[name=device]") == "half typed"
        assert page.is_visible("#healthy") and not page.is_visible("#stale")

        cluster.processes["node1"].send_signal(signal.SIGSTOP)
        try:
            page.wait_for_selector("#stale", timeout=60_000)
            assert int(page.inner_text("#stale [data-age]").split()[0]) >= 15
            assert int(page.inner_text("#version [data-age]").split()[0]) >= 15
            assert not page.is_visible("#healthy")
            links = page.eval_on_selector_all("#stale a", "links => links.map(link => link.href)")
            assert links == [
                f"{connection.node_urls[name]}/dashboard" for name in ("node2", "node3")
            ]
        finally:
            cluster.processes["node1"].send_signal(signal.SIGCONT)
        page.wait_for_selector("#stale", state="hidden", timeout=60_000)
        cluster.kill_node("node3")
        wait_until(lambda: "down" in page.locator("#nodes tr", has_text="node3").inner_text())


def test_revoked_token_is_not_shown_as_a_silent_node(start_cluster):
    with open_dashboard(start_cluster().connection, expected_error="status of 401") as page:
        page.route("**/dashboard", lambda route: route.fulfill(status=401))
        page.wait_for_selector("#stale", timeout=60_000)
        assert "node1 refuses this token" in page.inner_text("#stale")
        assert "does not answer" not in page.inner_text("#stale")


def test_page_reports_a_fifth_with_ten_times_its_loss_and_a_revoked_device(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    connection = cluster.connection
    for loss, group_loss in [(1, 1), *[(0.005, 0.005)] * 2, *[(0.005, 0.05)] * 2]:
        for index in range(50):
            training_loss = (1 + index / 100) * (group_loss if index % 5 == 0 else loss)
            upload_and_resolve(connection, f"meter-{index}", training_loss=training_loss)
    run_fedpace("revoke", cluster.directory, "meter-0", "--yes")
    with open_dashboard(connection) as page:
        assert page.inner_text("#figures b") == "rising"
        assert "several times higher on 20% of them" in page.inner_text("#problems")
        page.fill("[name=device]", "meter-0")
        page.click("button")
        assert "was revoked" in page.inner_text("#device .bad")
        assert_fits_window(page, 390)
