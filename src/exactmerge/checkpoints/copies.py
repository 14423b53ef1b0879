"""Whether a tensor that a trainer saved is the one that it loaded."""

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array

COMPARED_ENTRIES = 1 << 20


def same_values(copy: Array, base: Array) -> bool:
    """Whether it is the base, or the base as cast to a dtype that a site may have loaded it in."""
    copy, base = np.atleast_1d(copy, base)
    rows = max(1, COMPARED_ENTRIES * len(copy) // copy.size)  # An embedding can be large.
    strips = [slice(row, row + rows) for row in range(0, len(copy), rows)]
    with np.errstate(over="ignore"):
        return any(
            all(np.array_equal(copy[strip], base[strip].astype(loaded).astype(copy.dtype)) for strip in strips)
            for loaded in (base.dtype, FLOATS["BF16"], FLOATS["F16"])
        )
