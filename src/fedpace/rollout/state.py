"""The stored state of labels, channels and job control. All of it exists from format 4 on."""

import msgspec

from fedpace.protocol.labels import LabelSet


class LabelCatalog(msgspec.Struct, forbid_unknown_fields=True):
    """The distinct label sets, and how many devices have each.

    Index 0 is the empty set, whose devices are not counted. A set whose last device has left is
    empty too, and its index is used again, so store labels and not indexes elsewhere.
    """

    revision: int = 0  # The number of valid LabelRecords.
    label_sets: list[LabelSet] = msgspec.field(default_factory=lambda: [()])
    device_counts: list[int] = msgspec.field(default_factory=lambda: [0])

    def count_devices(self) -> dict[str, int]:
        """Return the number of devices with each label, sorted by label."""
        counts: dict[str, int] = {}
        for label_set, count in zip(self.label_sets, self.device_counts, strict=True):
            for label in label_set:
                counts[label] = counts.get(label, 0) + count
        return dict(sorted(counts.items()))
