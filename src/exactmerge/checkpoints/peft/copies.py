"""Whether a tensor that a trainer saved is the one that it loaded."""

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array

COMPARED_ENTRIES = 1 << 20
# A pull may cast a tensor to the model's `site_dtype`, and the trainer then to its own.
CASTS = ((), ("BF16",), ("F16",), ("BF16", "F16"), ("F16", "BF16"))


def _cast(values: Array, dtypes: tuple[str, ...]) -> Array:
    for dtype in dtypes:
        values = values.astype(FLOATS[dtype])
    return values


def same_values(copy: Array, base: Array) -> bool:
    """Whether it is the base, or the base as cast to the dtypes that a site may have held it in."""
    copy, base = np.atleast_1d(copy, base)
    rows = max(1, COMPARED_ENTRIES * len(copy) // copy.size)  # An embedding can be large.
    strips = [slice(row, row + rows) for row in range(0, len(copy), rows)]
    with np.errstate(over="ignore"):
        return any(
            all(np.array_equal(copy[strip], _cast(base[strip], casts).astype(copy.dtype)) for strip in strips)
            for casts in CASTS
        )
