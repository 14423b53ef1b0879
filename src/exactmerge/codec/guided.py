"""The moves of a grid's counts, given a spill that foretells them. See codec/README.md.

After a long round most of a move is in the spill, and all that is left to say is on which side of an edge it ends.
journal/renewing-the-grid.md has the figures.
"""

import struct
from collections.abc import Iterator

import numpy as np

from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.types import Array, Spill
from exactmerge.codec import _entropy
from exactmerge.codec.integers import decode_integers, encode_integers
from exactmerge.codec.spill import decode_basis, decode_spill, encode_basis, encode_spill
from exactmerge.errors import Damaged

BLOCK_ENTRIES = 1 << 20  # A list has as many whole rows as fit in this, and at least one.
SHARES = 16  # of a step, in which a shift is counted
HISTORY_BITS = 4
LEAST_BITS = 0.6  # a weight, that the lists take however good the guide is
_SIZE = struct.Struct("<I")
_DAMAGED = "The patch is damaged, or the grid is not the one that it was made from. Fetch both again."


def encode_moves(old: Grid, new: Grid, guide: Spill, most_bytes: float) -> bytes | None:
    """None if that would be longer."""
    items = [encode_basis(guide.a), encode_spill(guide)]
    if sum(map(len, items)) + LEAST_BITS * new.cells.size / 8 > most_bytes:
        return None
    for rows, guesses, contexts in _guesses(old, guide):
        items.append(encode_integers((new.cells[rows] >> HISTORY_BITS) - guesses, contexts))
    data = b"".join(part for item in items for part in (_SIZE.pack(len(item)), item))
    return data if len(data) <= most_bytes else None


def decode_moves(data: memoryview, old: Grid, cells: Array) -> Array:
    """Sets the cells, which may be the old ones. Returns the positions of the counts that changed."""
    (height, columns), items, moved = old.cells.shape, _split(data), []
    if len(items) != 2 + len(_blocks(height, columns)):
        raise Damaged(_DAMAGED)
    if not (guide := decode_spill(items[1], height, decode_basis(items[0], columns))):
        raise Damaged(_DAMAGED)
    for (rows, counts, contexts), item in zip(_guesses(old, guide), items[2:], strict=True):
        counts += decode_integers(item, contexts, "patch")
        positions = np.empty(counts.size, np.uint32)
        moves = _entropy.take_counts(old.cells[rows], cells[rows], counts, positions)
        moved.append(positions[:moves] + np.uint32(rows.start * columns))
    return np.concatenate(moved, dtype=np.intp)


def _blocks(height: int, columns: int) -> list[slice]:
    rows = max(BLOCK_ENTRIES // columns, 1)
    return [slice(first, first + rows) for first in range(0, height, rows)]


def _guesses(old: Grid, guide: Spill) -> Iterator[tuple[slice, Array, Array]]:
    """For each block of rows, the likeliest counts and the contexts of their misses."""
    row_steps, column_steps = old.steps.by_line()
    with np.errstate(over="ignore", under="ignore"):  # Within these limits no product is subnormal or infinite.
        by_row = np.clip(SHARES * guide.step / row_steps, 2.0**-40, 2.0**40).astype(np.float32)
    by_column, blocks = (1 / column_steps).astype(np.float32), _blocks(*old.cells.shape)
    zeros = np.zeros(old.cells[blocks[0]].shape, np.float32)
    for rows in blocks:
        counts = Spill(guide.b[rows], guide.a, 1.0)
        # Exactly `b @ a`. BLAS would start threads beside the site's training.
        sums = fold_tail(Shared(zeros[: len(counts.b)]), None, 0, zeros.dtype, 0, spill=counts)
        guesses, contexts = np.empty(sums.shape, np.int32), np.empty(sums.shape, np.uint8)
        _entropy.guess_counts(old.cells[rows], sums, by_row[rows], by_column, guesses, contexts)
        yield rows, guesses, contexts


def _split(data: memoryview) -> list[memoryview]:
    items = []
    while len(data):
        if len(data) < _SIZE.size or len(data) < (end := _SIZE.size + _SIZE.unpack_from(data)[0]):
            raise Damaged(_DAMAGED)
        items.append(data[_SIZE.size : end])
        data = data[end:]
    return items
