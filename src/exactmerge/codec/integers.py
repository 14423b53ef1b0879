"""A list of 32-bit integers, each coded with the table of its context, a byte that the decoder knows too."""

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.codec import _entropy
from exactmerge.errors import Damaged


def encode_integers(values: Array, contexts: Array) -> bytes:
    return _entropy.encode_integers(np.ascontiguousarray(contexts, np.uint8), np.ascontiguousarray(values, np.int32))


def decode_integers(stream: memoryview, contexts: Array, what: str) -> Array:
    """In the shape of the contexts."""
    values = np.empty(contexts.shape, np.int32)
    if not _entropy.decode_integers(stream, np.ascontiguousarray(contexts, np.uint8), values):
        raise Damaged(f"The {what} is damaged. Fetch it again.")
    return values
