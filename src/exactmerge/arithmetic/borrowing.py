"""Whether fresh factors began as a part of the base, or of its rounding to 4 bits, and not at zero.

PiSSA, OLoRA, CorDA and Astra start the product as a projection of the base, which they take out of the site's copy.
LoftQ starts it as a projection of what quantizing lost. Merged, either would be added to a base that never lost it.
Within the span of B, such a product is parallel to its source, and training's is not. After long training it no longer
is, but each component still leans to the one that it began as. journal/borrowed-starts.md has the margins.

A pulled base also holds earlier rounds, and training may rightly go on along those. Only a borrowed start brings the
original weights with them.
"""

import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import cache
from typing import Literal

import numpy as np

from exactmerge.arithmetic.types import Array, Factors

Source = Literal["base", "nf4", "fp4"]
Likeness = dict[Source, tuple[float, float]]
Decomposition = Callable[[Array, int], tuple[Array, Array]]  # a matrix's first so many components, as (b, a)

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
# Decomposing a matrix is dear, so it is done for a few small ones, and only for a source that the product leans to.
WIDEST_SIDE, MOST_ENTRIES, ENOUGH_COMPONENTS, FIRST_COMPONENTS = 1024, 1 << 24, 48, 16
LEANING_DEVIATIONS, LEANING_TO_BASE = 3.0, 0.2  # The second is a cosine, above that of a converted adapter.
ORDER_DEVIATIONS = 4.5


def borrowed_from(
    fresh: Mapping[int, Factors], base_matrix: Callable[[int], Array], original: Callable[[int], Array]
) -> tuple[int, Source] | None:
    """A matrix and its source, if a few matrices show that source. Small ones are read, since that is cheap."""
    fresh = {matrix: factors for matrix, factors in fresh.items() if factors.b.any()}  # LoftQ may skip some layers.
    sides = {matrix: (len(factors.b), factors.a.shape[1]) for matrix, factors in fresh.items()}
    by_size = sorted((at for at in fresh if min(sides[at]) >= SHORTEST_SIDE), key=lambda at: math.prod(sides[at]))
    small = by_size[: max(SAMPLES, len(by_size) // 2)]
    likeness_of = cache(lambda matrix: likeness(fresh[matrix], base_matrix(matrix)))

    @cache
    def beyond_rounds(matrix: int) -> Likeness:
        """The original may have to be fetched, so it is read only for a product that leans to the base."""
        found = likeness_of(matrix)
        if not found["base"][0] >= LEANING_TO_BASE:
            return found
        return found | {
            "base": min(found["base"], _beyond_rounds(fresh[matrix], base_matrix(matrix), original(matrix)))
        }

    if found := _parallel_source(small[:: max(1, len(small) // SAMPLES)][:SAMPLES], fresh, beyond_rounds):
        return found
    # LoftQ may have replaced only a few layers, which then outweigh the others.
    readable = (at for at in by_size if math.prod(sides[at]) <= MOST_ENTRIES)
    heaviest = sorted(readable, key=lambda at: -_squared_norm(fresh[at]))[:SAMPLES]
    if found := _parallel_source(heaviest, fresh, lambda at: {source: likeness_of(at)[source] for source in LEVELS}):
        return found
    sample, entries, components = [], 0, 0
    for matrix in (at for at in by_size if min(sides[at]) <= WIDEST_SIDE):
        if components < ENOUGH_COMPONENTS and (entries := entries + math.prod(sides[matrix])) <= MOST_ENTRIES:
            sample.append(matrix)
            components += min(fresh[matrix].rank, FIRST_COMPONENTS)
    if components <= ORDER_DEVIATIONS**2:
        return None
    # A lone component is in order whatever it has learnt.
    has_order = all(fresh[matrix].rank > 1 for matrix in sample)
    return _ordered_source(sample, fresh, likeness_of if has_order else beyond_rounds, base_matrix)


@np.errstate(all="ignore")
def _squared_norm(factors: Factors) -> float:
    b, a = factors.b.astype(np.float32), factors.a.astype(np.float32)
    return factors.scale * factors.scale * float(np.vdot(b.T @ b, a @ a.T))


def _parallel_source(
    sample: Sequence[int], fresh: Mapping[int, Factors], likeness_of: Callable[[int], Likeness]
) -> tuple[int, Source] | None:
    votes, needed = Counter[Source](), len(sample) // 2 + 1
    for done, matrix in enumerate(sample):
        if max(votes.values(), default=0) + len(sample) - done < needed:
            break
        factors = fresh[matrix]
        least = max(PARALLEL_COSINE, CHANCE_DEVIATIONS / math.sqrt(factors.a.shape[1]))
        for source, (cosine, share) in likeness_of(matrix).items():
            votes[source] += cosine > least and share > LEAST_SHARE
            if votes[source] == needed:
                return matrix, source
    return None


@np.errstate(all="ignore")
def _ordered_source(
    sample: Sequence[int],
    fresh: Mapping[int, Factors],
    likeness_of: Callable[[int], Likeness],
    base_matrix: Callable[[int], Array],
) -> tuple[int, Source] | None:
    """Training may learn a source's components, but has no reason to put the first of them first."""
    chance = np.array([fresh[matrix].a.size for matrix in sample]) ** -0.5
    for source in likeness_of(sample[0]):
        cosines = np.array([likeness_of(matrix)[source][0] for matrix in sample])
        leans = (cosines / chance).sum() > LEANING_DEVIATIONS * math.sqrt(len(sample))
        if not leans or (source == "base" and cosines.mean() < LEANING_TO_BASE):
            continue
        for decompose in (_by_svd, _by_qr) if source == "base" else (_by_svd,):
            each = (_in_order(fresh[at], _values_of(source, base_matrix(at)), decompose) for at in sample)
            leanings = np.nan_to_num(np.concatenate(list(each)))
            if leanings.sum() > ORDER_DEVIATIONS * np.linalg.norm(leanings):
                return sample[0], source
    return None


def _values_of(source: Source, base: Array) -> Array:
    return base.astype(np.float32) if source == "base" else _lost(base.astype(np.float32), LEVELS[source])


def _by_svd(values: Array, count: int) -> tuple[Array, Array]:
    if len(values) > values.shape[1]:
        b, a = _by_svd(values.T, count)
        return a.T, b.T
    b = np.linalg.eigh(values @ values.T)[1][:, ::-1][:, :count]
    return b, b.T @ values


def _by_qr(values: Array, count: int) -> tuple[Array, Array]:
    b = np.linalg.qr(values[:, :count])[0]
    return b, b.T @ values


def _in_order(factors: Factors, source: Array, decompose: Decomposition) -> Array:
    """For each of the source's first components, how much more the adapter's in its place leans to it than the rest."""
    count = min(factors.rank, FIRST_COMPONENTS)
    b, a = decompose(source, count)
    leanings = _cosines(factors.b[:, :count].T, b.T) * _cosines(factors.a[:count], a)
    own = leanings.diagonal()
    more: Array = own - (leanings.sum(axis=0) - own) / max(count - 1, 1)
    return more


def _cosines(rows: Array, others: Array) -> Array:
    one, other = (each.astype(np.float64) for each in (rows, others))
    cosines: Array = one @ other.T / np.outer(np.linalg.norm(one, axis=1), np.linalg.norm(other, axis=1))
    return cosines


@np.errstate(all="ignore")  # Values that are not finite are refused with the rest of the upload's.
def likeness(factors: Factors, base: Array) -> Likeness:
    """Within the span of B: the product's cosine with each source, and how many times it holds that source."""
    span, product = _within_span(factors)
    sources: tuple[Source, ...] = ("base", *LEVELS)
    seen = {source: np.zeros_like(product) for source in sources}
    for row in range(0, len(base), BLOCK):  # So many rows are whole blocks.
        strip, part = base[row : row + BLOCK].astype(np.float32), span[row : row + BLOCK].T
        seen["base"] += part @ strip
        for source, levels in LEVELS.items():
            seen[source] += part @ _lost(strip, levels)
    return {source: _cosine_and_share(product, values) for source, values in seen.items()}


@np.errstate(all="ignore")
def _beyond_rounds(factors: Factors, base: Array, original: Array) -> tuple[float, float]:
    """The likeness to the base, once all that lies along the earlier rounds is taken out of both."""
    span, product = _within_span(factors)
    seen, first = (span.T @ each.astype(np.float32) for each in (base, original))
    rounds = seen.astype(np.float64) - first
    rounds /= np.linalg.norm(rounds) or 1
    return _cosine_and_share(product - np.vdot(product, rounds) * rounds, seen - np.vdot(seen, rounds) * rounds)


def _within_span(factors: Factors) -> tuple[Array, Array]:
    """An orthonormal basis of B's columns, and the product in that basis."""
    span, mixing = np.linalg.qr(factors.b.astype(np.float32))
    return span, factors.scale * mixing.astype(np.float64) @ factors.a.astype(np.float64)


def _cosine_and_share(product: Array, source: Array) -> tuple[float, float]:
    along, size = np.vdot(product, source), np.linalg.norm(source)
    return float(along / size / np.linalg.norm(product)), float(along / size**2)


def _lost(values: Array, levels: Array) -> Array:
    """What rounding each block to these levels takes away."""
    blocks = np.pad(values.reshape(-1), (0, -values.size % BLOCK)).reshape(-1, BLOCK)
    largest = np.abs(blocks).max(axis=1, keepdims=True)
    nearest = levels[np.searchsorted((levels[1:] + levels[:-1]) / 2, blocks / largest)]
    lost: Array = (blocks - nearest * largest).reshape(-1)[: values.size].reshape(values.shape)
    return lost
