"""The last sequence number that refers to each file."""

from array import array
from bisect import bisect_left

import numpy as np

from fedpace.extents.names import FileName, parse_file_name

# About 100 bytes each.
MAX_BUCKET_COUNT = 4096

# The kind, writer, incarnation and token.
_Series = tuple[str, str, int, str]


class FileReferences:
    """In bounded memory, it may report a file without a reference, but never omits one with one.

    Up to MAX_BUCKET_COUNT files it is exact. Beyond that, consecutive file numbers of one series
    share a bucket, and the files of a bucket count as referenced until its last reference expires.
    """

    def __init__(self) -> None:
        self._sequences: dict[_Series, dict[int, int]] = {}  # By bucket.
        self._bucket_count = 0
        self._discarded_sequence: int | None = None
        self._shift = 0  # A file's bucket is its number without this many low bits.

    def __len__(self) -> int:
        return self._bucket_count

    def has_reference(self, name: FileName) -> bool:
        return name.number >> self._shift in self._sequences.get(name[:4], ())

    def add_reference(self, file_name: str, sequence: int) -> None:
        if (name := parse_file_name(file_name)) is None:
            return
        buckets, bucket = self._sequences.setdefault(name[:4], {}), name.number >> self._shift
        self._bucket_count += bucket not in buckets
        buckets[bucket] = max(buckets.get(bucket, sequence), sequence)
        # A series needs at least one bucket.
        while self._bucket_count > MAX_BUCKET_COUNT + len(self._sequences):
            self._merge_buckets()

    def discard_through(self, sequence: int) -> None:
        """Forget the references up to and including `sequence`. Later ones must be above it."""
        if sequence == self._discarded_sequence:
            return
        self._discarded_sequence = sequence
        self._replace_sequences(
            {
                series: {bucket: last for bucket, last in buckets.items() if last > sequence}
                for series, buckets in self._sequences.items()
            }
        )
        while self._shift and 4 * self._bucket_count <= MAX_BUCKET_COUNT:
            self._split_buckets()

    def _split_buckets(self) -> None:
        """Both halves keep the sequence, so only later references become more precise."""
        self._shift -= 1
        self._replace_sequences(
            {
                series: {
                    2 * bucket + half: last for bucket, last in buckets.items() for half in (0, 1)
                }
                for series, buckets in self._sequences.items()
            }
        )

    def _merge_buckets(self) -> None:
        self._shift += 1
        self._replace_sequences(
            {
                series: {
                    bucket >> 1: max(last, buckets.get(bucket ^ 1, last))
                    for bucket, last in buckets.items()
                }
                for series, buckets in self._sequences.items()
            }
        )

    def _replace_sequences(self, sequences: dict[_Series, dict[int, int]]) -> None:
        self._sequences = {series: buckets for series, buckets in sequences.items() if buckets}
        self._bucket_count = sum(map(len, self._sequences.values()))


class ExactFileReferences:
    """As FileReferences, but it reports no file without a reference, at 16 bytes per file.

    Erasure needs that, since a bucket can span any time. Its age then bounds the number of files.
    """

    def __init__(self) -> None:
        # The file numbers in increasing order, and the last sequence of each.
        self._columns: dict[_Series, tuple[array[int], array[int]]] = {}
        self._discarded_sequence: int | None = None

    def __len__(self) -> int:
        return sum(len(numbers) for numbers, _ in self._columns.values())

    def has_reference(self, name: FileName) -> bool:
        if (columns := self._columns.get(name[:4])) is None:
            return False
        index = bisect_left(numbers := columns[0], name.number)
        return index < len(numbers) and numbers[index] == name.number

    def add_reference(self, file_name: str, sequence: int) -> None:
        if (name := parse_file_name(file_name)) is None:
            return
        numbers, sequences = self._columns.setdefault(name[:4], (array("q"), array("q")))
        index = bisect_left(numbers, name.number)
        if index < len(numbers) and numbers[index] == name.number:
            sequences[index] = max(sequences[index], sequence)
        else:
            numbers.insert(index, name.number)
            sequences.insert(index, sequence)

    def discard_through(self, sequence: int) -> None:
        """Forget the references up to and including `sequence`. Later ones must be above it."""
        if sequence == self._discarded_sequence:
            return
        self._discarded_sequence, columns = sequence, {}
        for series, (numbers, sequences) in self._columns.items():
            if (is_kept := np.asarray(sequences) > sequence).any():
                columns[series] = (
                    array("q", np.asarray(numbers)[is_kept].tobytes()),
                    array("q", np.asarray(sequences)[is_kept].tobytes()),
                )
        self._columns = columns
