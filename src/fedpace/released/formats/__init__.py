"""The fields and columns that each earlier format has."""

from fedpace.released.formats import format_1, format_2, format_3, format_4

RELEASED_FORMATS = {1: format_1.FORMAT, 2: format_2.FORMAT, 3: format_3.FORMAT, 4: format_4.FORMAT}
