"""Intact data is not called corrupt after its volume has moved."""

from fedpace.extents.archive import Archive
from fedpace.extents.runs import Span


async def test_archive_follows_its_symbolic_link_to_a_new_volume(tmp_path):
    (tmp_path / "old").mkdir()
    (link := tmp_path / "archive").symlink_to("old")
    archive = Archive(str(link))
    await archive.write_range("file", 0, memoryview(b"content"))
    (tmp_path / "old").rename(tmp_path / "new")
    link.unlink()
    link.symlink_to("new")
    assert await archive.read_span(Span("file", 0, 7, ())) == b"content"
