"""Which tensors of a checkpoint no cast to 16 bits may round. See journal/float32-tensors.md."""

import functools
import math
import re
from collections import Counter
from collections.abc import Sequence
from importlib import resources

import msgspec
from msgspec.structs import replace

from exactmerge.formats.layout import HALVES, Half, Layout, Tensor


class _Kept(msgspec.Struct, frozen=True):
    """Patterns for the tensors that these classes of transformers keep in float32."""

    classes: tuple[str, ...]
    in_both: tuple[str, ...]
    in_float16: tuple[str, ...]


# For any class: a model of several parts can hold any text model, and the first releases recorded no class.
ANY_CLASS = _Kept((), ("e_score_correction_bias$", "expert_bias$"), ("DenseReluDense.wo.",))


@functools.cache
def _table() -> list[_Kept]:
    """The answers of transformers 5.27. It needs no updates, since a model that is created now records its own."""
    return msgspec.json.decode(resources.files(__package__).joinpath("float32.json").read_bytes(), type=list[_Kept])


def _with_transformers_marks(layout: Layout) -> Sequence[Tensor]:
    """A layout from before 0.7.0 has none, and neither nodes nor sites need have transformers to ask."""
    if any(tensor.not_in for tensor in layout.tensors):
        return layout.tensors
    rows = [ANY_CLASS, *(row for row in _table() if layout.model_class in row.classes)]
    in_both = re.compile("|".join(pattern for row in rows for pattern in row.in_both))
    in_float16 = re.compile("|".join(pattern for row in rows for pattern in row.in_float16))

    def marks(*names: str) -> tuple[Half, ...]:
        if any(map(in_both.search, names)):
            return HALVES
        return ("F16",) if any(map(in_float16.search, names)) else ()

    return [replace(tensor, not_in=marks(tensor.key, *tensor.names)) for tensor in layout.tensors]


def marked_tensors(layout: Layout) -> tuple[Tensor, ...]:
    """Marks those too that a 16-bit checkpoint stores in float32. Its makers did so for whichever program loads it."""
    tensors, entries = _with_transformers_marks(layout), Counter[str]()
    for tensor in tensors:
        entries[tensor.dtype] += math.prod(tensor.shape)
    if sum(entries[half] for half in HALVES) <= entries["F32"]:
        return tuple(tensors)
    return tuple(replace(tensor, not_in=HALVES) if tensor.dtype == "F32" else tensor for tensor in tensors)


def sparing(layout: Layout) -> Layout:
    """With those marks, and with each tensor's mark on its matrix."""
    tensors = marked_tensors(layout)
    marks = {tensor.key: tensor.not_in for tensor in tensors}
    matrices = tuple(replace(matrix, not_in=marks[matrix.key]) for matrix in layout.matrices)
    return replace(layout, tensors=tensors, matrices=matrices)
