"""Makes and writes a checkpoint tile by tile."""

import tempfile
import threading
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import start
from exactmerge.arithmetic.types import Array, Head, Spill
from exactmerge.checkpoints.tensorfile import transpose
from exactmerge.checkpoints.writer import CheckpointWriter
from exactmerge.client.shelf import Shelf, Shelved
from exactmerge.client.workers import memory_bytes
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Tile

MATRICES_AT_ONCE = 4  # that share the memory while their tiles are gathered


def head_of(head: Head, tile: Tile) -> Head:
    return Head(head.b[tile.slice], head.a)


def fold(
    layout: Layout, tile: Tile, shared: Shared, head: Head | None, start_rank: int, out: Array, spill: Spill | None
) -> None:
    """The tile's frozen weights for a site of this rank. `head` is its whole matrix's."""
    module = layout.matrices[tile.matrix].module
    start(shared, head and head_of(head, tile), start_rank, out.dtype, tile.number, module, lambda *_: out, spill)


class Gathered:
    """An array for each tile of one matrix. What does not fit in memory is in a file that has no name."""

    def __init__(self, folder: Path) -> None:
        self.file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        self.shelf = Shelf(self.file, memory_bytes() // MATRICES_AT_ONCE)
        self.kept: dict[Tile, Array | Shelved] = {}

    def take(self, tile: Tile, rows: slice = slice(None)) -> Array:
        return self.shelf.take(self.kept[tile], rows)


class Gathering:
    """Keeps tiles, from any thread, until their matrix is whole."""

    def __init__(self, layout: Layout, folder: Path) -> None:
        self._layout, self._folder, self._lock = layout, folder, threading.Lock()
        self._matrices: dict[int, Gathered] = {}

    def add(self, tile: Tile, values: Array) -> Gathered | None:
        """Whoever adds a matrix's last tile gets them all, and closes their file."""
        with self._lock:
            if tile.matrix not in self._matrices:
                self._matrices[tile.matrix] = Gathered(self._folder)
            matrix = self._matrices[tile.matrix]
        kept = matrix.shelf.put(values)
        with self._lock:
            matrix.kept[tile] = kept
            is_whole = len(matrix.kept) == len(self._layout.tiles_of(tile.matrix))
            return self._matrices.pop(tile.matrix) if is_whole else None


class TileWriter(CheckpointWriter):
    """`scratch` is a folder for temporary files."""

    def __init__(self, folder: Path, layout: Layout, dtype: str | None, scratch: Path) -> None:
        super().__init__(folder, layout, dtype)
        self._gathering = Gathering(layout, scratch)

    def write_tile(self, tile: Tile, values: Array) -> None:
        """Each tile once, in the dtype that the checkpoint is to have."""
        spec, tiles = self._layout.matrices[tile.matrix], self._layout.tiles_of(tile.matrix)
        if len(tiles) == 1:
            self.write_matrix(tile.matrix, values)
        elif not spec.transposed:
            self.write_rows(spec, tile.rows.start, values)
        # In the file such a tile is a few columns, which would take a short write for each row.
        elif columns := self._gathering.add(tile, transpose(values)):
            with columns.file:
                for first in range(0, spec.columns, step := -(-spec.columns // len(tiles))):
                    parts = [columns.take(each, slice(first, first + step)) for each in tiles]
                    self.write_rows(spec, first, np.hstack(parts))
