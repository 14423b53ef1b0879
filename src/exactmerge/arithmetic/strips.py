"""A tile is finished in strips of rows, so its residual is never whole in float64, and any core can take a strip."""

import math
from typing import Protocol

from exactmerge.arithmetic.types import Array, Float64Matrix

STRIP_ENTRIES = 1 << 19  # at least
STRIP_ROWS = 64  # Fewer would not pay for reading the right factors of a product.
PACKED_RUN = 1024  # entries of a packed residual. A strip has whole runs, and so is packed by itself.


class Residual(Protocol):
    """As much of a float64 matrix as finishing needs."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    def __getitem__(self, rows: slice, /) -> Float64Matrix:
        """One of `strips`, or else `[:]` for all."""

    def take(self, positions: Array, /) -> Array: ...


def strips(shape: tuple[int, ...]) -> list[slice]:
    """They follow from the shape alone, so the bytes do not depend on the number of cores."""
    rows, columns = shape
    unit = max(STRIP_ROWS, PACKED_RUN // math.gcd(PACKED_RUN, columns))
    step = math.ceil(STRIP_ENTRIES / (unit * columns)) * unit
    return [slice(first, min(first + step, rows)) for first in range(0, rows, step)]
