"""A lossless code for a head, given the one before it. See codec/README.md.

From one round to the next the components turn among themselves, so each is predicted by a mix of all the old ones.
The prediction multiplies integers whose sums stay below 2^53, and the rest is exact too, so every processor agrees.

A value is coded by its key: the count of bfloat16 numbers on its component's grid between zero and it.
"""

import functools
import struct
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16, Array, Head
from exactmerge.codec import _prediction
from exactmerge.codec.framing import as_columns, bits_of, split_header
from exactmerge.codec.integers import decode_integers, encode_integers
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer

VERSION = 1
_HEADER = struct.Struct("<BI")  # The version, the bytes of the recipes.
_FIELDS = 3  # of a component, before its mix
_LARGEST_MIX = 1 << 24


class _Recipe(NamedTuple):
    """For each component of one factor."""

    grids: Array  # the exponent of the power of two that its values are multiples of
    misses: Array  # by how many grid steps the prediction misses, in quarter octaves
    mix: Array  # (components, old components), in grid steps


def encode_head_patch(old: Head, new: Head) -> bytes | None:
    """None for a head that this code cannot hold, such as one with -0 or NaN."""
    if old is new:
        return _HEADER.pack(VERSION, 0)
    before, after = _components(old), _components(new)
    fits = [fit for fit in map(_least_squares, before, after) if fit]
    if len(fits) < len(after):
        return None
    tables = _tables(fits)
    misses, contexts = [np.empty(factor.shape, np.int32) for factor in after], []
    for source, wanted, recipe, out in zip(before, after, _recipes(tables), misses, strict=True):
        guesses, context = _predict(source, recipe)
        contexts.append(context)
        if not _prediction.subtract(wanted.shape, wanted, guesses, recipe.grids, out):
            return None
    recipes = encode_integers(tables, _table_contexts(new.rank))
    return _HEADER.pack(VERSION, len(recipes)) + recipes + encode_integers(np.hstack(misses), np.hstack(contexts))


def apply_head_patch(old: Head, patch: Buffer) -> Head:
    """The patch holds no checksum: the caller checks the result against the manifest."""
    (recipe_bytes,), streams = split_header(patch, _HEADER, VERSION, "head's patch")
    if not (recipe_bytes or len(streams)):
        return old
    recipes = _recipes(decode_integers(streams[:recipe_bytes], _table_contexts(old.rank), "head's patch"))
    guesses, contexts = zip(*map(_predict, _components(old), recipes), strict=True)
    misses = np.hsplit(decode_integers(streams[recipe_bytes:], np.hstack(contexts), "head's patch"), [len(old.b)])
    b, a = map(_restore, misses, guesses, recipes)
    return Head(as_columns(b).view(BFLOAT16), a.view(BFLOAT16))


def _components(head: Head) -> tuple[Array, Array]:
    return bits_of(head.b.T), bits_of(head.a)


@functools.lru_cache(8)
def _table_contexts(rank: int) -> Array:
    """A field by its number, and an entry of a mix by its distance from the diagonal. Each factor has its own."""
    distances = np.frexp(np.abs(np.arange(rank)[:, None] - np.arange(rank)))[1]
    one = np.hstack([np.broadcast_to(np.arange(_FIELDS), (rank, _FIELDS)), _FIELDS + distances])
    return np.stack([one, one + 16]).astype(np.uint8)


class _Fit(NamedTuple):
    """The normal equations for the new components of one factor, in steps of their grids, from the old ones."""

    grids: Array
    gram: Array
    overlaps: Array  # (old components, components)
    squares: Array
    length: int


def _least_squares(old: Array, new: Array) -> _Fit | None:
    (basis, steps), grids = np.empty((2, *new.shape)), np.empty(len(new), np.int32)
    if not _prediction.survey(new.shape, old, new, basis, steps, grids):
        return None
    return _Fit(grids, basis @ basis.T, basis @ steps.T, np.vecdot(steps, steps), new.shape[1])


def _tables(fits: list[_Fit]) -> Array:
    """Both factors' recipes as they are sent. The unit of a mix is an exponent, counted from its grid's."""
    grids, gram, overlaps, squares, lengths = map(np.array, zip(*fits, strict=True))
    diagonal = np.einsum("fii->fi", gram)
    ridge = 1e-9 * diagonal.sum(axis=1, keepdims=True) + 1
    diagonal += ridge
    mix = np.linalg.solve(gram, overlaps)
    explained = (mix * (overlaps + ridge[..., None] * mix)).sum(axis=1)
    missed = np.sqrt(np.maximum(squares - explained, 0) / lengths[:, None] + 1 / 64)
    # No finer than the mix is known, and coarse enough for its integers.
    known = missed * np.sqrt(24 / diagonal.mean(axis=1, keepdims=True))
    units = np.frexp(np.maximum(known, 2 * np.abs(mix).max(axis=1) / _LARGEST_MIX))[1] - 1
    fields = np.diff(np.stack([grids, units, np.rint(4 * np.log2(missed))], axis=2), axis=1, prepend=0)
    return np.concatenate([fields, np.rint(np.ldexp(mix.mT, -units[..., None]))], axis=2).astype(np.int32)


def _recipes(tables: Array) -> list[_Recipe]:
    fields = tables[..., :_FIELDS].cumsum(axis=1).clip(-200, 200)
    grids, units, misses = fields.transpose(2, 0, 1).astype(np.int32, order="C")
    mix = tables[..., _FIELDS:].clip(-_LARGEST_MIX, _LARGEST_MIX) * np.ldexp(1.0, units.clip(-60, 40))[..., None]
    return list(map(_Recipe, grids, misses, mix))


def _predict(old: Array, recipe: _Recipe) -> tuple[Array, Array]:
    """The guesses and the contexts."""
    guesses, contexts = np.empty(old.shape, np.int32), np.empty(old.shape, np.uint8)
    if not _prediction.predict(old.shape, old, recipe.mix, recipe.misses, guesses, contexts):
        raise Damaged("The head's patch was not made from this head. Fetch both again.")
    return guesses, contexts


def _restore(misses: Array, guesses: Array, recipe: _Recipe) -> Array:
    bits = np.empty(guesses.shape, np.uint16)
    _prediction.restore(bits.shape, np.ascontiguousarray(misses), guesses, recipe.grids, bits)
    return bits
