"""Writes the two folders that plain PEFT loads: a base with the tail folded in, and an adapter with the rest."""

import json
import math
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.rounding import start
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.checkpoints import starting
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.writer import CheckpointWriter
from exactmerge.client.files import uncache
from exactmerge.client.site.rebuilding import Rebuilt
from exactmerge.client.workers import Scratch
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer

BASE, ADAPTER = "base", "adapter"
SCALES = (1e-6, 1e6)


class Scaling(NamedTuple):
    alpha: float | None = None  # by default, `starting.default_alpha`
    rslora: bool = False

    def alpha_at(self, rank: int) -> float:
        return starting.default_alpha(rank, self.rslora) if self.alpha is None else self.alpha

    def scale_at(self, rank: int) -> float:
        return starting.scale(rank, self.alpha_at(rank), self.rslora)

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

    def add(self, matrix: int, head: Head, values: Array) -> None:
        """`values` is the matrix as the base beside this adapter has it."""
        if matrix in self._saved_whole:
            self._whole[matrix] = values.copy()
        if self._stamp.trains(matrix):
            scale = starting.scale(self._stamp.rank, self._alpha, self._rslora)
            self._factors[matrix] = starting_factors(head, self._stamp.rank, scale, matrix)

    def write(self, folder: Path, base: Path, aliases: bool = True) -> None:
        folder.mkdir()
        config = starting.adapter_config(self._layout, self._stamp, self._alpha, self._rslora, str(base))
        (folder / starting.ADAPTER_CONFIG).write_text(json.dumps(config, indent=2) + "\n")
        with open(folder / starting.ADAPTER_WEIGHTS, "wb") as file:
            file.writelines(starting.adapter_file(self._layout, self._factors, self._whole, aliases))


class Folding:
    """The output of a pull. `base` is where the base will be, and where the last one is until then."""

    def __init__(self, folder: Path, base: Path, layout: Layout, stamp: Stamp, scaling: Scaling) -> None:
        self._folder, self._base, self._layout, self._stamp = folder, base, layout, stamp
        self._chunks, self._scratch = layout.fixed_chunks(), Scratch()
        self._writer = CheckpointWriter(folder / BASE, layout, layout.site_dtype)
        self._adapter = AdapterWriter(layout, stamp, scaling) if stamp.rank else None
        self.size = sum(file.size for file in self._writer.plan.files) + (self._adapter.size if self._adapter else 0)

    def matrix(self, matrix: int, rebuilt: Rebuilt) -> None:
        head, dtype = rebuilt.head, FLOATS[self._layout.start_dtype(matrix)]
        start_rank, module = self._stamp.start_rank(self._layout, matrix), self._layout.matrices[matrix].module
        values = start(rebuilt.shared, head, start_rank, dtype, matrix, module, self._scratch.empty)
        # The new matrix gets the old one's pages, so the cache holds one start and keeps the original weights.
        position = self._writer.plan.positions[self._layout.matrices[matrix].key]
        uncache(self._base / position.file, position.offset, values.nbytes)
        self._writer.write_matrix(matrix, values)
        if self._adapter:
            self._adapter.add(matrix, head, values)

    def fixed(self, chunk: int, read: Callable[[], Buffer]) -> None:
        self._writer.write_fixed(self._chunks[chunk], read())

    def finish(self) -> None:
        self._writer.close(sync=False)
        if self._adapter:
            self._adapter.write(self._folder / ADAPTER, self._base)
