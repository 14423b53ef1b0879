"""A parameter that packs experts, as loading the pulled base would give it."""

from collections.abc import Callable

import torch
from torch import Tensor

from exactmerge.formats.layout import Layout
from exactmerge.verify.trainer.shards import Weight


def is_transposed(weight: Weight) -> bool:
    """Whether PEFT takes each expert for (in, out)."""
    return getattr(weight.owner(), "is_transposed", False)


def stored_stack(layout: Layout, first: int, stored: Callable[[str], Tensor | None], weight: Weight) -> Tensor | None:
    specs = [layout.matrices[matrix] for matrix in layout.stack(first)]
    keys = {key for spec in specs for key in spec.keys}
    if not (tensors := {key: values.view(-1) for key in keys if (values := stored(key)) is not None}):
        return None
    pieces = [tensors[key][start : start + entries] for spec in specs for key, start, entries in spec.pieces()]
    whole = (torch.cat(pieces) if len(keys) > 1 else tensors[specs[0].key]).view(-1, *specs[0].stored_shape).squeeze(0)
    return whole.mT if specs[0].transposed != is_transposed(weight) else whole
