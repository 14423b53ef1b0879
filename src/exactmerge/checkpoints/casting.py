"""Which tensors of a checkpoint no cast to 16 bits may round. See journal/float32-tensors.md."""

import math
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from exactmerge.formats.layout import HALVES, Layout, Tensor


def spare_wide(tensors: Sequence[Tensor]) -> tuple[Tensor, ...]:
    """Marks those that a 16-bit checkpoint stores in float32. Its makers did that for whichever program loads it."""
    entries = Counter[str]()
    for tensor in tensors:
        entries[tensor.dtype] += math.prod(tensor.shape)
    if sum(entries[half] for half in HALVES) <= entries["F32"]:
        return tuple(tensors)
    return tuple(replace(tensor, not_in=HALVES) if tensor.dtype == "F32" else tensor for tensor in tensors)


def sparing(layout: Layout) -> Layout:
    """With those marks beside transformers', and with each tensor's mark on its matrix."""
    tensors = spare_wide(layout.tensors)
    marks = {tensor.key: tensor.not_in for tensor in tensors}
    matrices = tuple(replace(matrix, not_in=marks[matrix.key]) for matrix in layout.matrices)
    return replace(layout, tensors=tensors, matrices=matrices)
