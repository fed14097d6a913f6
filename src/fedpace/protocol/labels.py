"""Labels, which operators give devices, and the selectors that match them.

A label is the text `name=value` in normal form. A selector is an optional share and any number of
labels, separated by commas: `1%`, `region=north` or `10%,region=north,firmware=2.1`.
"""

import functools
import re
import unicodedata
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from fedpace.errors import InputError
from fedpace.files.csv_files import normalize_column_name

MAX_NAME_BYTES = 32
MAX_VALUE_BYTES = 64
MAX_NAME_COUNT = 8
# Status, metrics and sums of reports each have one row per label.
MAX_LABEL_COUNT = 1000
MAX_LABEL_SET_COUNT = 4096

# The labels of one device, sorted, with distinct names.
LabelSet = tuple[str, ...]

_NAME_PATTERN = re.compile(r"\w+")
_SHARE_PATTERN = re.compile(r"\s*([0-9]{1,3}(?:\.[0-9]{1,6})?)\s*%\s*(?:,|$)")
# A value may contain a comma but no equals sign, so only the next label's name follows a separator.
_SEPARATOR_PATTERN = re.compile(r",(?=[^,=]*=)")


class Selector(NamedTuple):
    """Matches `share`, from 0 to 1, of the devices that have all of `labels`."""

    share: float
    labels: LabelSet

    def get_share(self, device_labels: Collection[str]) -> float:
        return self.share if all(label in device_labels for label in self.labels) else 0.0

    def fold_case(self) -> "Selector":
        return Selector(self.share, tuple(map(fold_label, self.labels)))

    def __str__(self) -> str:
        share = f"{100 * self.share:.6f}".rstrip("0").rstrip(".") + "%"
        return ",".join(self.labels if self.labels and self.share == 1 else (share, *self.labels))


def normalize_name(name: str) -> str:
    name = normalize_column_name(unicodedata.normalize("NFKC", name))
    if not _NAME_PATTERN.fullmatch(name) or len(name.encode()) > MAX_NAME_BYTES:
        raise InputError(
            f"a label's name must have 1 to {MAX_NAME_BYTES} bytes of letters, digits and "
            f"underscores, got {name[: 2 * MAX_NAME_BYTES]!r}"
        )
    return name


@functools.lru_cache(maxsize=4 * MAX_LABEL_COUNT)  # A file repeats few values.
def format_label(name: str, value: str) -> str:
    """Return the normal form, which ignores case, width and spacing. `value` may be empty."""
    name, value = normalize_name(name), unicodedata.normalize("NFKC", value)
    value = " ".join(value.lower().split())
    if not value.isprintable() or "=" in value or len(value.encode()) > MAX_VALUE_BYTES:
        raise InputError(
            f"the label {name} must have at most {MAX_VALUE_BYTES} bytes of printable text "
            f"without '=', got {value[: 2 * MAX_VALUE_BYTES]!r}"
        )
    return f"{name}={value}"


@functools.lru_cache(maxsize=4 * MAX_LABEL_COUNT)
def fold_label(label: str) -> str:
    """Return what two labels in normal form share if they differ only in letter case.

    The normal form is only in lower case, which differs from that of the same word in capitals for
    a sharp s, a Turkish dotless or dotted i, and some Greek letters.
    """
    return unicodedata.normalize("NFKC", label.upper().casefold().replace("i\u0307", "i"))


def parse_label(text: str) -> str:
    """Return the normal form of `name=value`."""
    name, separator, value = text.partition("=")
    if not separator:
        raise InputError(f"a label must have the form name=value, got {text[:100]!r}")
    return format_label(name, value)


def get_label_name(label: str) -> str:
    return label.partition("=")[0]


def change_labels(labels: LabelSet, change: LabelSet) -> LabelSet:
    """Return `labels` with the values of `change`, in which an empty value removes the label."""
    by_name = {get_label_name(label): label for label in (*labels, *change)}
    return tuple(sorted(label for label in by_name.values() if not label.endswith("=")))


def unify_spellings(
    changes: Mapping[str, LabelSet], known_labels: Iterable[str]
) -> dict[str, LabelSet]:
    """Replace each label with the known or first one that differs only in letter case."""
    spellings = {fold_label(label): label for label in known_labels}
    unified = {
        change: tuple(spellings.setdefault(fold_label(label), label) for label in change)
        for change in dict.fromkeys(changes.values())
    }
    return {device_id: unified[change] for device_id, change in changes.items()}


def validate_label_sets(label_sets: Collection[LabelSet], *, is_partial: bool = False) -> None:
    """Raise InputError if a fleet with these distinct, non-empty sets would exceed a limit.

    Partway through a change, the fleet has its previous and its new sets, so the limits double.
    """
    ratio = 2 if is_partial else 1
    labels = {label for label_set in label_sets for label in label_set}
    names = list(map(get_label_name, labels))
    if len(distinct_names := sorted(set(names))) > ratio * MAX_NAME_COUNT:
        raise InputError(
            f"a fleet can have {MAX_NAME_COUNT} label names, but would have "
            f"{len(distinct_names)}: {', '.join(distinct_names)[:300]}"
        )
    for noun, count, limit in [
        ("distinct labels", len(labels), MAX_LABEL_COUNT),
        ("combinations of labels", len(label_sets), MAX_LABEL_SET_COUNT),
    ]:
        if count > ratio * limit:
            name = max(distinct_names, key=names.count)
            raise InputError(
                f"a fleet can have {limit:,} {noun}, but would have {count:,}; "
                f"{name} has the most values, {names.count(name):,}"
            )


@functools.lru_cache(maxsize=256)
def parse_selector(text: str) -> Selector:
    share, labels_text = 1.0, text
    if match := _SHARE_PATTERN.match(text):
        share, labels_text = float(match[1]) / 100, text[match.end() :]
    if not 0 < share <= 1 or not ("=" in labels_text or (match and not labels_text.strip())):
        raise InputError(
            "a selector must be a share above 0% and up to 100%, labels, or both, as in '1%', "
            f"'region=north' or '10%,region=north', got {text[:100]!r}"
        )
    labels = (
        list(map(parse_label, _SEPARATOR_PATTERN.split(labels_text.strip())))
        if "=" in labels_text
        else []
    )
    label_set = change_labels((), tuple(labels))
    if len(label_set) < len(labels) or len(labels) > MAX_NAME_COUNT:
        raise InputError(
            f"a selector must have one non-empty value for each of at most {MAX_NAME_COUNT} "
            f"names, got {text[:100]!r}"
        )
    return Selector(share, label_set)
