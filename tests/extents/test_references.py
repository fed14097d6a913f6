import random

import pytest

from fedpace.extents.names import FileName
from fedpace.maintenance import references
from fedpace.maintenance.references import MAX_BUCKET_COUNT, ExactFileReferences, FileReferences


def _build_name(number: int, writer: str = "node1") -> FileName:
    return FileName("payload", writer, 1, "ab", number)


def test_memory_is_bounded_and_precision_returns_after_a_discard() -> None:
    files, count = FileReferences(), 10 * MAX_BUCKET_COUNT
    for number in range(count):
        files.add_reference(str(_build_name(number)), number)
    assert len(files) <= MAX_BUCKET_COUNT + 1
    files.discard_through(count - 2)
    # The last bucket had 16 files.
    kept = [number for number in range(count) if files.has_reference(_build_name(number))]
    assert kept == list(range(count - 16, count))
    files.add_reference(str(_build_name(count)), count)
    assert not files.has_reference(_build_name(count + 1))


@pytest.mark.parametrize("seed", range(5))
def test_no_reference_is_omitted(monkeypatch: pytest.MonkeyPatch, seed: int) -> None:
    monkeypatch.setattr(references, "MAX_BUCKET_COUNT", 16)
    generator, files, retention_start_sequence = random.Random(seed), FileReferences(), 0
    expected: dict[FileName, int] = {}
    for sequence in range(1, 1000):
        # A few references go to old files, as those of a rollback do.
        number = generator.randrange(sequence) if generator.random() < 0.1 else sequence
        expected[name := _build_name(number, generator.choice("abc"))] = sequence
        files.add_reference(str(name), sequence)
        if generator.random() < 0.02:
            retention_start_sequence = generator.randint(retention_start_sequence, sequence)
            files.discard_through(retention_start_sequence)
        assert all(
            files.has_reference(key) for key in expected if expected[key] > retention_start_sequence
        )


def test_exact_index_reports_only_the_files_with_a_later_reference() -> None:
    generator, files = random.Random(0), ExactFileReferences()
    names = [_build_name(number, writer) for number in range(300) for writer in "ab"]
    expected: dict[FileName, int] = {}
    for sequence in range(1, 1000):
        expected[name := generator.choice(names)] = sequence
        files.add_reference(str(name), sequence)
        files.add_reference(str(name), sequence - 1)  # Unsealed records come newest first.
        if sequence % 100 == 0:
            files.discard_through(sequence - 150)
            expected = {key: last for key, last in expected.items() if last > sequence - 150}
            assert set(filter(files.has_reference, names)) == expected.keys()
            assert len(files) == len(expected)
