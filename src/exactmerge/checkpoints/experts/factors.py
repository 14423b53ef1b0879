"""PEFT keeps the factors of a whole stack in one B and one A.

A has one expert's rows after another's. B has each expert's first column, then each one's second, and so on.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.checkpoints.tensorfile import transpose


def by_expert(b: Any, a: Any, experts: int) -> tuple[Any, Any]:
    """Views of numpy's arrays or torch's tensors, as (experts, out, rank) and (experts, rank, in)."""
    return b.reshape(len(b), -1, experts).swapaxes(1, 2).swapaxes(0, 1), a.reshape(experts, -1, a.shape[1])


def split(b: Array, a: Array, experts: int) -> list[tuple[Array, Array]]:
    """Each one's own, contiguous."""
    if experts == 1:  # An ordinary layer's factors may be flat shards, as under FSDP1.
        return [(b, a)]
    b, a = by_expert(b, a, experts)
    return list(zip(np.ascontiguousarray(b), a, strict=True))


def pack(pairs: Sequence[tuple[Array, Array]]) -> tuple[Array, Array]:
    if len(pairs) == 1:
        return pairs[0]
    b = transpose(np.stack([b.reshape(-1) for b, _ in pairs]))
    return b.reshape(len(pairs[0][0]), -1), np.concatenate([a for _, a in pairs])
