"""Parses a file's numbers, and refuses those whose decimal separator is ambiguous."""

import re
from typing import Literal

DecimalSeparator = Literal["", ".", ","]

_GROUPED_PATTERNS = {
    mark: re.compile(rf"[+-]?[1-9]\d{{0,2}}(\{mark}\d{{3}})+(\{decimal_mark}\d*)?")
    for mark, decimal_mark in (".,", ",.")
}
_SPACED_PATTERN = re.compile(r"[+-]?[1-9]\d{0,2}([ \u00a0\u202f]\d{3})+([.,]\d*)?")
_ADVICE = "set decimal_separator to '.' or ',', and the other one then separates thousands"


class AmbiguousNumberError(ValueError):
    """A number's value depends on `decimal_separator`, which is not set."""

    def __init__(self, line_number: int, cause: str) -> None:
        super().__init__(f"line {line_number}: {cause}; {_ADVICE}")


class NumberParser:
    """Without `decimal_separator`, a file must use one mark, and once not as in 1,250 or 1.250."""

    def __init__(self, decimal_separator: DecimalSeparator, delimiter: str) -> None:
        self._thousands_separator = {".": ",", ",": ".", "": ""}[decimal_separator]
        # The line number and text of the first number with each mark.
        self._examples: dict[str, tuple[int, str]] = {}
        # A locale that delimits cells with commas has a decimal point.
        self._confirmed_marks = {"."} if delimiter == "," else set()

    def parse_number(self, text: str, line_number: int) -> float:
        """Raise ValueError if `text` is no number. Call `validate_marks` after the last one."""
        if _SPACED_PATTERN.fullmatch(text):
            text = "".join(text.split())
        if separator := self._thousands_separator:
            if separator in text:
                if not _GROUPED_PATTERNS[separator].fullmatch(text):
                    raise ValueError(f"{text!r} does not group thousands with {separator!r}")
                text = text.replace(separator, "")
            return float(text.replace(",", "."))
        try:
            value = float(text.replace(",", "."))
        except ValueError:
            if any(pattern.fullmatch(text) for pattern in _GROUPED_PATTERNS.values()):
                cause = f"{text!r} has thousands separators"
                raise AmbiguousNumberError(line_number, cause) from None
            raise
        if mark := "," if "," in text else "." if "." in text else "":
            if mark not in self._examples:
                self._examples[mark] = line_number, text
            if mark not in self._confirmed_marks and not _GROUPED_PATTERNS[mark].fullmatch(text):
                self._confirmed_marks.add(mark)
        return value

    def validate_marks(self) -> None:
        """Raise AmbiguousNumberError unless every parsed number had one possible value."""
        if len(self._examples) > 1:
            (first_line_number, first_text), (line_number, text) = self._examples.values()
            cause = (
                f"{text!r} has another separator than {first_text!r} in line {first_line_number}"
            )
            raise AmbiguousNumberError(line_number, cause)
        for mark in self._examples.keys() - self._confirmed_marks:
            line_number, text = self._examples[mark]
            cause = f"{text!r} may be {text.replace(mark, '')} or {float(text.replace(',', '.'))}"
            raise AmbiguousNumberError(line_number, cause)
