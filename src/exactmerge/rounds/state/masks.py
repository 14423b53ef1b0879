"""Where one upload stands out among those that change a matrix. All matrices are taken at once, as bits of a number."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np


def any_and_several(masks: Iterable[int]) -> tuple[int, int]:
    """The bits that at least one has, and those that at least two have."""
    once = twice = 0
    for mask in masks:
        once, twice = once | mask, twice | once & mask
    return once, twice


def alone_on_top(masks: Sequence[int], values: Sequence[int]) -> Iterator[tuple[int, int]]:
    """For each upload that has a higher value than all others in some matrices: that value, and those matrices."""
    by_value, above = defaultdict[int, list[int]](list), 0
    for mask, value in zip(masks, values, strict=True):
        by_value[value].append(mask)
    for value, equals in sorted(by_value.items(), reverse=True):
        once, twice = any_and_several(equals)
        if free := once & ~twice & ~above:
            yield from ((value, mask & free) for mask in equals if mask & free)
        above |= once


def outweighing(masks: Sequence[int], weights: Sequence[int], share: float, mask_bytes: int) -> Iterator[int]:
    """For each upload that is the heaviest somewhere, the matrices in which it has this share, which is over half."""
    by_mask, totals = Counter[int](), np.zeros(8 * mask_bytes)
    for mask, weight in zip(masks, weights, strict=True):
        by_mask[mask] += weight
    for mask, weight in by_mask.items():
        totals += np.unpackbits(np.frombuffer(mask.to_bytes(mask_bytes), np.uint8)) * float(weight)
    for weight, mask in alone_on_top(masks, weights):
        yield mask & int.from_bytes(np.packbits(weight >= share * totals).tobytes())
