"""Writes the two folders that plain PEFT loads: a base with the tail folded in, and an adapter with the rest."""

import json
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.checkpoints.peft import starting
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.files import uncache
from exactmerge.client.http.download import Span
from exactmerge.client.site.pull.inheriting import InheritingWriter, with_fixed_apart
from exactmerge.client.site.pull.rebuilding import Rebuilder, Rebuilt
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.tiles import fold
from exactmerge.client.workers import Scratch
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard, Tile

BASE, ADAPTER = "base", "adapter"
SCALES = (1e-6, 1e6)


class Scaling(NamedTuple):
    alpha: float | None = None  # by default, `starting.default_alpha`
    rslora: bool = False

    def alpha_at(self, rank: int) -> float:
        return starting.default_alpha(rank, self.rslora) if self.alpha is None else self.alpha

    def check(self, rank: int) -> None:
        if self.alpha is None or not rank:
            return
        usable = isinstance(self.alpha, int | float) and math.isfinite(self.alpha)
        if not usable or not SCALES[0] <= starting.scale(rank, self.alpha, self.rslora) <= SCALES[1]:
            raise Refused(f"alpha must be a positive number near the rank, not {quote(self.alpha)}")


class AdapterWriter:
    def __init__(self, layout: Layout, stamp: Stamp, scaling: Scaling) -> None:
        self._layout, self._stamp, self._rslora = layout, stamp, scaling.rslora
        self._alpha = scaling.alpha_at(stamp.rank)
        self._factors: dict[int, tuple[Array, Array]] = {}
        self._saved_whole = set(starting.saved_whole(layout))
        self._whole: dict[int, Array] = {}
        self.size = 4 * stamp.rank * sum(layout.matrices[i].rows + layout.matrices[i].columns for i in stamp.matrices)
        self.size += sum(layout.matrices[matrix].size for matrix in self._saved_whole)

    def add(self, matrix: int, head: Head, values: Array, first: int = 0) -> None:
        """`values` are the matrix's rows from `first` on, as the base beside this adapter has them."""
        if matrix in self._saved_whole:
            room = np.empty((self._layout.matrices[matrix].rows, values.shape[1]), values.dtype)
            self._whole.setdefault(matrix, room)[first : first + len(values)] = values
        if first == 0 and self._stamp.trains(matrix):
            scale = starting.scale(self._stamp.rank, self._alpha, self._rslora)
            self._factors[matrix] = starting_factors(head, self._stamp.rank, scale, matrix)

    def write(self, folder: Path, base: Path, aliases: bool = True) -> None:
        folder.mkdir()
        config = starting.adapter_config(self._layout, self._stamp, self._alpha, self._rslora, str(base))
        (folder / starting.ADAPTER_CONFIG).write_text(json.dumps(config, indent=2) + "\n")
        with open(folder / starting.ADAPTER_WEIGHTS, "wb") as file:
            file.writelines(starting.adapter_file(self._layout, self._factors, self._whole, aliases))


class Folding:
    """The output of a pull. `base` is where the base will be, and where the last one is until then.

    `last` are the files of that which can be taken over.
    """

    def __init__(
        self, folder: Path, base: Path, version: Unfolded, stamp: Stamp, scaling: Scaling, last: Collection[Path] = ()
    ) -> None:
        layout, self._spill = version.layout, version.spill
        self.layout = with_fixed_apart(layout)  # which says where the start has each tensor
        self._folder, self._base, self._layout, self._stamp = folder, base, layout, stamp
        self._chunks, self._scratch = layout.fixed_chunks(), Scratch()
        self._writer = InheritingWriter(folder / BASE, self.layout, base.parent, last)
        self._adapter = AdapterWriter(layout, stamp, scaling) if stamp.rank else None
        self.size = sum(file.size for file in self._writer.plan.files) + (self._adapter.size if self._adapter else 0)

    def held_bytes(self, shard: Shard) -> int:
        return 0

    def needs_grids(self, shard: Shard) -> bool:
        return True

    def shard(self, shard: Shard, heads: Mapping[int, Head], grids: Sequence[Rebuilt], rebuilder: Rebuilder) -> None:
        for tile, base, (grid, _) in zip(shard.tiles, rebuilder.bases(shard), grids, strict=True):
            self._tile(tile, Shared(base, grid), heads[tile.matrix])

    def _tile(self, tile: Tile, shared: Shared, head: Head) -> None:
        values = self._scratch.empty(tile.shape, FLOATS[self._layout.start_dtype(tile.matrix)])
        start_rank = self._stamp.start_rank(self._layout, tile.matrix)
        fold(self._layout, tile, shared, head, start_rank, values, self._spill(tile))
        # The new tile gets the old one's pages, so the cache holds one start and keeps the original weights.
        spec, item = self._layout.matrices[tile.matrix], values.itemsize
        for key, first, entries in spec.pieces(tile.rows.start * tile.columns, tile.weights):
            position = self._writer.plan.positions[key]
            uncache(self._base / position.file, position.offset + first * item, entries * item)
        self._writer.write_tile(tile, values)
        if self._adapter:
            self._adapter.add(tile.matrix, head, values, tile.rows.start)

    def fixed(self, span: Span, read: Callable[[], Buffer]) -> None:
        if not self._writer.holds(self._chunks[span.item], span.hash):
            self._writer.write_fixed(self._chunks[span.item], read())

    def finish(self) -> None:
        self._writer.close(sync=False)
        if self._adapter:
            self._adapter.write(self._folder / ADAPTER, self._base)
