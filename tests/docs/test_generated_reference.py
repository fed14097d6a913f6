"""Checks that the generated pages of docs/reference/ match the source."""

import msgspec
import pytest

from scripts.generate_reference import OUTPUT_DIRECTORY, build_pages, format_fields


class ExampleSettings(msgspec.Struct):
    # The longest wait
    # for a reply.
    #
    # A note for maintainers.
    timeout_seconds: float = 2.0
    buffer_bytes: int = 8 << 20  # The size of the buffer.
    undescribed: str = ""


def test_fields_are_listed_with_their_defaults_and_comments():
    assert format_fields(ExampleSettings, "link.", omitted=("undescribed",)).splitlines() == [
        "- `link.timeout_seconds` (`2`): The longest wait for a reply.",
        "- `link.buffer_bytes` (8 MiB): The size of the buffer.",
    ]


def test_field_without_a_comment_is_refused():
    with pytest.raises(ValueError, match=r"ExampleSettings\.undescribed"):
        format_fields(ExampleSettings)


def test_committed_pages_are_current():
    for name, text in build_pages().items():
        committed_text = (OUTPUT_DIRECTORY / name).read_text(encoding="utf-8")
        assert committed_text == text, f"docs/reference/{name} is outdated; run `make docs`"
