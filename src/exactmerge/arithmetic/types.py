"""The arrays that the arithmetic works on. Every matrix is (out, in), whatever its layout in the checkpoint."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, ClassVar

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Float64Matrix = NDArray[np.float64]
Empty = Callable[[tuple[int, ...], np.dtype[Any]], Array]  # like `np.empty`

BFLOAT16: np.dtype[Any] = np.dtype(ml_dtypes.bfloat16)
# Keyed by the names that safetensors uses.
FLOATS: dict[str, np.dtype[Any]] = {
    "BF16": BFLOAT16,
    "F16": np.dtype(np.float16),
    "F32": np.dtype(np.float32),
    "F64": np.dtype(np.float64),
}
LEAST_SQUARE = 2.0**-126  # A float32 sum of squares may lose any that is smaller.


@dataclass(frozen=True, slots=True)
class Head:
    """The leading components of the merged update, in order. Both factors are bfloat16 and C-contiguous."""

    b: Array  # (out, components)
    a: Array  # (components, in), with orthonormal rows before rounding

    @property
    def rank(self) -> int:
        return int(self.a.shape[0])


@dataclass(frozen=True, slots=True)
class Spill:
    """Most of what a round added to a tile's residual, as `step * b @ a`. Float32 sums that exactly, in any order."""

    MOST_COMPONENTS: ClassVar[int] = 512
    LARGEST_B: ClassVar[int] = 85  # With a step of 3, the largest sum is then under 2^24.
    LARGEST_A: ClassVar[int] = 127
    LEAST_STEP: ClassVar[float] = 2.0**-60
    LARGEST_STEP: ClassVar[float] = 2.0**60

    b: Array  # int8 (the tile's rows, components)
    a: Array  # int8 (components, in): the basis, which all tiles of a matrix share
    step: float  # 2 or 3 times a power of two


@dataclass(frozen=True, slots=True)
class Factors:
    """One site's adapter for one matrix. Its update is `scale * b @ a` less `head[:start_rank]` as it is pulled."""

    b: Array  # (out, rank), C-contiguous, in float32, float16 or bfloat16
    a: Array  # (rank, in), likewise and in the same dtype
    scale: float
    start_rank: int  # The components of the head that the site's adapter began with. It need not equal rank.

    @property
    def rank(self) -> int:
        return int(self.a.shape[0])


def raw_bytes(values: Array) -> memoryview:
    return np.ascontiguousarray(values).reshape(-1).view(np.uint8).data
