"""The last sequence number that refers to each file, in bounded memory."""

from fedpace.extents.names import FileName, parse_file_name

# About 100 bytes each.
MAX_BUCKET_COUNT = 4096

# The kind, writer, incarnation and token.
_Series = tuple[str, str, int, str]


class FileReferences:
    """It may report a file that has no reference, but never omits one that has.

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
