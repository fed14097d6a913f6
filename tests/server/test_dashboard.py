"""The dashboard in a real browser."""

import shutil

import numpy as np
import pytest

from tests.support.traffic import FAST_SETTINGS, open_device
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external


def test_dashboard_shows_the_cluster_without_external_requests(start_cluster):
    from playwright.sync_api import sync_playwright

    cluster = start_cluster(node_count=3, settings=FAST_SETTINGS)
    connection = cluster.connection
    with open_device(connection, "meter") as device:
        for version in range(3):
            delta = np.ones(64, np.float32)
            device.upload_update(
                device.check_in(), delta, sample_count=1, training_loss=8 >> version
            )
            wait_until(lambda: device.check_in().action == "train")
    cluster.kill_node("node3")

    url, requested_urls, console_messages = connection.node_urls["node1"] + "/dashboard", [], []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(
            http_credentials={"username": "operator", "password": connection.monitor_token}
        )
        page.on("request", lambda request: requested_urls.append(request.url))
        page.on("console", lambda message: console_messages.append(message.text))
        page.goto(url)
        assert page.inner_text("#version").startswith("3 ")
        # Losses 8, 4 and 2 are a straight line on the logarithmic axis.
        points = page.get_attribute("polyline", "points").split()
        assert points == ["0.0,0.0", "50.0,50.0", "100.0,100.0"]
        assert page.locator("polyline").bounding_box()["width"] > 300
        assert "down" in page.locator("tr", has_text="node3").inner_text()
        page.set_viewport_size({"width": 360, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= 360
        browser.close()
    assert set(requested_urls) == {url}
    assert console_messages == []
