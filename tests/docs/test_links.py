"""Checks the relative links of the Markdown files, and that the index lists every page."""

import re
from collections import Counter

import pytest

from tests.support.protocol_vectors import REPOSITORY_DIRECTORY

PATTERNS = ("*.md", "docs/**/*.md", "journal/*.md", "benchmarks/**/*.md", "clients/**/*.md")
PAGES = sorted(path for pattern in PATTERNS for path in REPOSITORY_DIRECTORY.glob(pattern))


def read_prose(path):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())


def list_anchors(path):
    """Return the anchors as GitHub derives them: a repeated heading gets a numeric suffix."""
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(path))
    counts = Counter(re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings)
    return {
        f"{name}-{index}" if index else name
        for name, count in counts.items()
        for index in range(count)
    }


def list_relative_links(path):
    links = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path)))
    return [link for link in links if "://" not in link]


def list_broken_links(path):
    broken_links = []
    for link in list_relative_links(path):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_missing_file_and_missing_anchor_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b_c`'s\n[1](#a-b_cs) [2](page.md#d) [3](other.md)\n```\n# d\n```\n")
    assert list_broken_links(page) == ["page.md#d", "other.md"]


@pytest.mark.parametrize(
    "path", PAGES, ids=lambda path: str(path.relative_to(REPOSITORY_DIRECTORY))
)
def test_relative_links_resolve(path):
    assert list_broken_links(path) == []


def test_index_lists_every_page():
    index = REPOSITORY_DIRECTORY / "docs/README.md"
    names = {str(path.relative_to(index.parent)) for path in index.parent.rglob("*.md")}
    assert names - {index.name, *list_relative_links(index)} == set()
