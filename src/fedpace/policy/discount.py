"""The fixed staleness discounts of FedAsync (Xie et al., 2019), which FedBuff also uses."""

from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_power


class DiscountOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    # For staleness s, "constant" is 1, "polynomial" is (1 + s)^-exponent, and "hinge" is 1 / (1 +
    # slope * max(0, s - hinge)).
    discount: Literal["constant", "polynomial", "hinge"] = "polynomial"
    exponent: Annotated[float, msgspec.Meta(ge=0, le=16)] = 0.5  # The polynomial's exponent.
    hinge: Annotated[float, msgspec.Meta(ge=0)] = 4.0  # The staleness at which the hinge starts.
    slope: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 10.0  # The hinge's slope.

    def compute_discount(self, staleness: NDArray[np.int64]) -> Float64Array:
        if self.discount == "hinge":
            return np.asarray(1 / (1 + self.slope * np.maximum(0.0, staleness - self.hinge)))
        if self.discount == "constant" or self.exponent == 0:
            return np.ones(len(staleness))
        if self.exponent == 0.5:  # The published default; sqrt is 20 times faster than the series.
            return np.asarray(1 / np.sqrt(1.0 + staleness))
        return compute_power(1 + staleness, -self.exponent)
