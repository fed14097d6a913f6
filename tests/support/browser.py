"""Opens a page in Chromium, for the tests marked `external`."""

import shutil
from contextlib import contextmanager
from urllib.parse import urlsplit

_FIND_HIDDEN_CELLS = """() => [...document.querySelectorAll("td, dd, p, img, input, .chart small")]
    .filter(item => item.getBoundingClientRect().right > innerWidth
        || item.getBoundingClientRect().left < 0)
    .map(item => item.outerHTML.slice(0, 100))"""


@contextmanager
def open_page(url, expected_error=None, **options):
    """At the end, check that the page had no script error and requested nothing elsewhere."""
    from playwright.sync_api import sync_playwright

    hosts, errors = set(), []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(**options)
        page.on("request", lambda request: hosts.add(urlsplit(request.url).netloc))
        page.on("console", lambda message: errors.append(message.text))
        page.on("pageerror", errors.append)
        page.goto(url)
        yield page
        browser.close()
    assert hosts == {urlsplit(url).netloc}
    assert [item for item in errors if not expected_error or expected_error not in str(item)] == []


def assert_fits_window(page, width):
    page.set_viewport_size({"width": width, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    assert page.evaluate(_FIND_HIDDEN_CELLS) == []
