"""A lossless code for a head, given the one before it. docs/patches.md has the format.

From one round to the next the components turn among themselves, so each is predicted by a mix of all the old ones.
The prediction multiplies integers whose sums stay below 2^53, and the rest is exact too, so every processor agrees.

A value is coded by its key: the count of bfloat16 numbers on its component's grid between zero and it.
"""

import struct
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.types import BFLOAT16, Array, Float64Matrix, Head
from exactmerge.codec.framing import split_header
from exactmerge.codec.integers import decode_integers, encode_integers
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer

VERSION = 1
_HEADER = struct.Struct("<BI")  # The version, the bytes of the recipes.
_FIELDS = 3  # of a component, before its mix
_LARGEST_MIX = 1 << 24
_FRACTION = 3  # bits of a predicted key below the point
_KEY_256 = (127 + 8 << 7) - 256  # the bits of 256 as a bfloat16, less its key
_LARGEST_STEPS = 2.0**40  # A value that is further up its grid has no key.


class _Recipe(NamedTuple):
    """For each component of one factor."""

    grids: Array  # the exponent of the power of two that its values are multiples of
    units: Array  # the exponent of the unit of its mix, counted from its grid's
    misses: Array  # by how many grid steps the prediction misses, in quarter octaves
    mix: Array  # (components, old components)

    def table(self) -> Array:
        return np.hstack([np.diff(np.stack(self[:_FIELDS], axis=1), axis=0, prepend=0), self.mix])

    @classmethod
    def of(cls, table: Array) -> "_Recipe":
        grids, units, misses = table[:, :_FIELDS].cumsum(axis=0).clip(-200, 200).astype(np.int32).T
        return cls(grids, units.clip(-60, 40), misses, table[:, _FIELDS:].clip(-_LARGEST_MIX, _LARGEST_MIX))


def encode_head_patch(old: Head, new: Head) -> bytes | None:
    """None for a head that this code cannot hold, such as one with -0 or NaN."""
    if old is new:
        return _HEADER.pack(VERSION, 0)
    tables, values, contexts = [], [], []
    for before, after in zip(_components(old), _components(new), strict=True):
        if not (np.isfinite(before).all() and np.isfinite(after).all()):
            return None
        basis = _basis(before)
        tables.append(_fit(basis, after).table())
        recipe = _Recipe.of(tables[-1])
        keys = _keys(np.ldexp(after, -recipe.grids[:, None], dtype=np.float64).astype(np.float32)) >> _FRACTION
        if not np.array_equal(_values(keys, recipe.grids), (after.view(np.uint32) >> 16)):
            return None
        guess, signs, context = _predict(basis, recipe)
        values.append((keys - guess) * signs)
        contexts.append(context)
    recipes = encode_integers(np.stack(tables), _table_contexts(new.rank))
    return b"".join(
        [_HEADER.pack(VERSION, len(recipes)), recipes, encode_integers(*map(np.hstack, (values, contexts)))]
    )


def apply_head_patch(old: Head, patch: Buffer) -> Head:
    """The patch holds no checksum: the caller checks the result against the manifest."""
    (recipe_bytes,), streams = split_header(patch, _HEADER, VERSION, "head's patch")
    if not (recipe_bytes or len(streams)):
        return old
    before = _components(old)
    if not all(np.isfinite(factor).all() for factor in before):
        raise Damaged("The head's patch was not made from this head. Fetch both again.")
    tables = decode_integers(streams[:recipe_bytes], _table_contexts(old.rank), "head's patch")
    recipes = [_Recipe.of(table) for table in tables]
    guesses, signs, contexts = zip(*map(_predict, map(_basis, before), recipes), strict=True)
    values = np.hsplit(decode_integers(streams[recipe_bytes:], np.hstack(contexts), "head's patch"), [len(old.b)])
    b, a = (_values(guesses[i] + values[i] * signs[i], recipes[i].grids).view(BFLOAT16) for i in range(2))
    return Head(np.ascontiguousarray(b.T), a)


def _components(head: Head) -> tuple[Array, Array]:
    return head.b.T.astype(np.float32, order="C"), head.a.astype(np.float32)


def _table_contexts(rank: int) -> Array:
    """A field by its number, and an entry of a mix by its distance from the diagonal. Each factor has its own."""
    distances = np.frexp(np.abs(np.arange(rank)[:, None] - np.arange(rank)))[1]
    one = np.hstack([np.broadcast_to(np.arange(_FIELDS), (rank, _FIELDS)), _FIELDS + distances])
    return np.stack([one, one + 16])


def _basis(components: Array) -> Float64Matrix:
    """As integers of at most 15 bits."""
    tops = np.frexp(np.abs(components).max(axis=1, keepdims=True))[1]
    basis: Float64Matrix = np.rint(components * np.ldexp(1.0, 15 - tops))
    return basis


def _fit(basis: Float64Matrix, components: Array) -> _Recipe:
    bits = components.view(np.int32) >> 16
    digits = bits & 127 | 128
    lowest = np.where(
        components != 0, (bits >> 7 & 255) - 135 + np.frexp((digits & -digits).astype(np.float32))[1], 127
    )
    tops = np.frexp(np.abs(components).max(axis=1))[1]
    grids = np.maximum(lowest.min(axis=1), tops - 39) * components.any(axis=1)
    target = np.ldexp(components, -grids[:, None], dtype=np.float64)

    gram = basis @ basis.T
    gram += np.eye(len(gram)) * (1e-9 * gram.trace() + 1)
    mix = np.linalg.solve(gram, basis @ target.T).T
    missed = np.sqrt(np.square(target - mix @ basis).mean(axis=1) + 1 / 64)
    # No finer than the mix is known, and coarse enough for its integers.
    finest = np.maximum(missed * np.sqrt(24 / gram.diagonal().mean()), 2 * np.abs(mix).max(axis=1) / _LARGEST_MIX)
    units = np.frexp(finest)[1] - 1
    return _Recipe(grids, units, np.rint(4 * np.log2(missed)).astype(np.int32), np.rint(np.ldexp(mix, -units[:, None])))


def _predict(basis: Float64Matrix, recipe: _Recipe) -> tuple[Array, Array, Array]:
    """The nearest keys, on which side of each the prediction lies, and the contexts."""
    steps = np.zeros(basis.shape)
    add_product(steps, np.ldexp(recipe.mix.astype(np.float64), recipe.units[:, None]), basis)
    near = steps.astype(np.float32).clip(-_LARGEST_STEPS, _LARGEST_STEPS)
    fine = _keys(near) + (1 << _FRACTION - 1)
    offsets = (fine & (1 << _FRACTION) - 1) - (1 << _FRACTION - 1)
    sides = offsets >> 31
    # Above 256 steps the bfloat16 numbers thin out, so the same miss spans fewer keys.
    thinning = np.maximum((near.view(np.int32) >> 23 & 255) - (127 + 7), 0)
    sizes = (recipe.misses[:, None] + 16 - 4 * thinning).clip(0, 63)
    return fine >> _FRACTION, sides | 1, (4 * sizes + (offsets ^ sides)).astype(np.uint8)


def _keys(steps: Array) -> Array:
    """Of float32 multiples of the grid, with `_FRACTION` more bits, rounded down."""
    sizes, negative = np.abs(steps), steps.view(np.int32) >> 31
    low = (np.minimum(sizes, 256) * (1 << _FRACTION)).astype(np.int32)
    keys: Array = np.maximum(low, (sizes.view(np.int32) >> 16 - _FRACTION) - (_KEY_256 << _FRACTION))
    signed: Array = (keys ^ negative) - negative
    return signed


def _values(keys: Array, grids: Array) -> Array:
    """The bits of bfloat16 numbers. Any keys give some bits."""
    sizes = np.abs(keys)
    bits = np.where(sizes < 256, sizes.astype(np.float32).view(np.int32) >> 16, sizes + _KEY_256)
    values: Array = np.where(keys, bits + 128 * grids[:, None] | keys >> 31 & 0x8000, 0).astype(np.uint16)
    return values
