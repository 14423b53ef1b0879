"""Whether fresh factors began as a part of the base, or of its rounding to 4 bits, and not at zero.

PiSSA, OLoRA, CorDA and Astra start the product as a projection of the base, which they take out of the site's copy.
LoftQ starts it as a projection of what quantizing lost. Merged, either would be added to a base that never lost it.
Within the span of B, such a product is parallel to its source, and training's is not. journal/borrowed-starts.md has
the margins.
"""

import math
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Literal

import numpy as np

from exactmerge.arithmetic.types import Array, Factors

Source = Literal["base", "nf4", "fp4"]

# The magnitudes of bitsandbytes' two formats, as shares of the largest in a block.
_NF4_BELOW = (1, 0.6961928, 0.5250731, 0.3949175, 0.2844414, 0.1847734, 0.0910500)
_NF4_ABOVE = (0, 0.0795803, 0.1609302, 0.2461123, 0.3379152, 0.4407098, 0.5626170, 0.7229568, 1)
_FP4 = (1 / 192, 1 / 6, 1 / 4, 1 / 3, 1 / 2, 2 / 3, 1)
LEVELS: dict[Source, Array] = {
    "nf4": np.sort(np.array([*np.negative(_NF4_BELOW), *_NF4_ABOVE], np.float32)),
    "fp4": np.sort(np.array([*np.negative(_FP4), 0, *_FP4], np.float32)),
}
BLOCK = 64
SAMPLES = 3
SHORTEST_SIDE = 32
PARALLEL_COSINE = 0.4
CHANCE_DEVIATIONS = 4.0  # Unrelated rows of length n have a cosine of about 1 / sqrt(n).
LEAST_SHARE = 0.1  # OLoRA's and LoftQ's share is the adapter's scale.


def borrowed_from(fresh: Mapping[int, Factors], base_matrix: Callable[[int], Array]) -> tuple[int, Source] | None:
    """A matrix and its source, if most of a few matrices show that source. Small ones are read, since that is cheap."""
    sides = {matrix: (len(factors.b), factors.a.shape[1]) for matrix, factors in fresh.items()}
    by_size = sorted((at for at in fresh if min(sides[at]) >= SHORTEST_SIDE), key=lambda at: math.prod(sides[at]))
    small = by_size[: max(SAMPLES, len(by_size) // 2)]
    sample = small[:: max(1, len(small) // SAMPLES)][:SAMPLES]
    votes, needed = Counter[Source](), len(sample) // 2 + 1
    for done, matrix in enumerate(sample):
        if max(votes.values(), default=0) + len(sample) - done < needed:
            break
        factors = fresh[matrix]
        least = max(PARALLEL_COSINE, CHANCE_DEVIATIONS / math.sqrt(factors.a.shape[1]))
        for source, (cosine, share) in likeness(factors, base_matrix(matrix)).items():
            votes[source] += cosine > least and share > LEAST_SHARE
            if votes[source] == needed:
                return matrix, source
    return None


@np.errstate(all="ignore")  # Values that are not finite are refused with the rest of the upload's.
def likeness(factors: Factors, base: Array) -> dict[Source, tuple[float, float]]:
    """Within the span of B: the product's cosine with each source, and how many times it holds that source."""
    span, mixing = np.linalg.qr(factors.b.astype(np.float32))
    product = factors.scale * mixing.astype(np.float64) @ factors.a.astype(np.float64)
    sources: tuple[Source, ...] = ("base", *LEVELS)
    seen = {source: np.zeros_like(product) for source in sources}
    for row in range(0, len(base), BLOCK):  # So many rows are whole blocks.
        strip, part = base[row : row + BLOCK].astype(np.float32), span[row : row + BLOCK].T
        seen["base"] += part @ strip
        for source, levels in LEVELS.items():
            seen[source] += part @ _lost(strip, levels)
    found = {}
    for source, values in seen.items():
        along, size = np.vdot(product, values), np.linalg.norm(values)
        found[source] = (float(along / size / np.linalg.norm(product)), float(along / size**2))
    return found


def _lost(values: Array, levels: Array) -> Array:
    """What rounding each block to these levels takes away."""
    blocks = np.pad(values.reshape(-1), (0, -values.size % BLOCK)).reshape(-1, BLOCK)
    largest = np.abs(blocks).max(axis=1, keepdims=True)
    nearest = levels[np.searchsorted((levels[1:] + levels[:-1]) / 2, blocks / largest)]
    lost: Array = (blocks - nearest * largest).reshape(-1)[: values.size].reshape(values.shape)
    return lost
